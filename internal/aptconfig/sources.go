package aptconfig

import (
	"regexp"
	"slices"
	"strings"
)

// sourceOption is an option that a source needs for the gateway.
type sourceOption struct {
	// field is the deb822 name. The one-line name is its lowercase form.
	field, value string
}

// gatewayOptions keep an update consistent across a generation switch, and
// replace apt's index patches with the swarm's.
var gatewayOptions = []sourceOption{{"By-Hash", "force"}, {"PDiffs", "no"}}

func (o sourceOption) String() string { return strings.ToLower(o.field) + "=" + o.value }

// source is one entry of a sources file. Edits preserve all other text, and
// removeOption is the exact inverse of addOption.
type source interface {
	// isActive reports whether apt downloads binary packages from the entry.
	isActive() bool
	listURIs() []string
	replaceURI(oldURI, newURI string)
	hasOption(option sourceOption) bool
	addOption(option sourceOption)
	removeOption(option sourceOption)
}

var (
	oneLinePattern = regexp.MustCompile(`(?m)^([# \t]*deb(?:-src)?[ \t]+)(?:\[([^\]\n]*)\]([ \t]*))?([^\s#]+)`)
	stanzaPattern  = regexp.MustCompile(`(?m)^.*\S.*(?:\n.*\S.*)*`)
	wordPattern    = regexp.MustCompile(`\S+`)
)

// editOneLineSources calls edit for each entry of a .list file, and returns the new content.
func editOneLineSources(content string, edit func(source)) string {
	return oneLinePattern.ReplaceAllStringFunc(content, func(text string) string {
		match := oneLinePattern.FindStringSubmatch(text)
		entry := oneLineSource{prefix: match[1], options: match[2], separator: match[3], uri: match[4]}
		original := entry
		edit(&entry)
		switch {
		case entry == original:
			return text
		case entry.options == "":
			return entry.prefix + entry.uri
		default:
			return entry.prefix + "[" + entry.options + "]" + entry.separator + entry.uri
		}
	})
}

// oneLineSource is the start of a line: "deb [options] uri".
type oneLineSource struct {
	prefix, options, separator, uri string
}

func (s *oneLineSource) isActive() bool { return strings.TrimSpace(s.prefix) == "deb" }

func (s *oneLineSource) listURIs() []string { return []string{s.uri} }

func (s *oneLineSource) replaceURI(_, newURI string) { s.uri = newURI }

func (s *oneLineSource) hasOption(option sourceOption) bool {
	return slices.ContainsFunc(strings.Fields(s.options), func(word string) bool {
		return strings.HasPrefix(word, strings.ToLower(option.field)+"=")
	})
}

func (s *oneLineSource) addOption(option sourceOption) {
	if s.options == "" {
		s.options, s.separator = option.String(), " "
	} else {
		s.options += " " + option.String()
	}
}

func (s *oneLineSource) removeOption(option sourceOption) {
	words := strings.Split(s.options, " ")
	s.options = strings.Join(slices.DeleteFunc(words, func(word string) bool { return word == option.String() }), " ")
}

// editDeb822Sources calls edit for each stanza of a .sources file, and returns the new content.
func editDeb822Sources(content string, edit func(source)) string {
	return stanzaPattern.ReplaceAllStringFunc(content, func(text string) string {
		stanza := deb822Source{lines: strings.Split(text, "\n")}
		edit(&stanza)
		return strings.Join(stanza.lines, "\n")
	})
}

// deb822Source is a stanza with its comments.
type deb822Source struct {
	lines []string
}

// mapWords replaces each word in the value of field, continuation lines included, with the result of replace.
func (s *deb822Source) mapWords(field string, replace func(word string) string) {
	isInField := false
	for i, line := range s.lines {
		value := line
		switch line[0] {
		case '#':
			continue
		case ' ', '\t':
		default:
			var name string
			name, value, _ = strings.Cut(line, ":")
			isInField = strings.EqualFold(strings.TrimSpace(name), field)
		}
		if isInField {
			s.lines[i] = strings.TrimSuffix(line, value) + wordPattern.ReplaceAllStringFunc(value, replace)
		}
	}
}

func (s *deb822Source) listWords(field string) []string {
	var words []string
	s.mapWords(field, func(word string) string {
		words = append(words, word)
		return word
	})
	return words
}

func (s *deb822Source) isActive() bool {
	enabled := strings.ToLower(strings.Join(s.listWords("Enabled"), " "))
	return slices.Contains(s.listWords("Types"), "deb") && !slices.Contains([]string{"no", "false", "off", "0"}, enabled)
}

func (s *deb822Source) listURIs() []string { return s.listWords("URIs") }

func (s *deb822Source) replaceURI(oldURI, newURI string) {
	s.mapWords("URIs", func(uri string) string {
		if uri == oldURI {
			return newURI
		}
		return uri
	})
}

func (s *deb822Source) hasOption(option sourceOption) bool { return len(s.listWords(option.field)) > 0 }

func (s *deb822Source) addOption(option sourceOption) {
	s.lines = append(s.lines, option.field+": "+option.value)
}

func (s *deb822Source) removeOption(option sourceOption) {
	s.lines = slices.DeleteFunc(s.lines, func(line string) bool { return line == option.field+": "+option.value })
}
