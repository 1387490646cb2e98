package debian

import (
	"io"
	"iter"
	"strings"

	"pault.ag/go/debian/version"
)

// RelatedPackage is a paragraph of a Packages file or of dpkg's status file, with its relations to other packages.
type RelatedPackage struct {
	Name, Version, Architecture, MultiArch string
	// SHA256 is hexadecimal, or empty.
	SHA256                   string
	IsInstalled, IsEssential bool
	// Depends includes Pre-Depends, and Conflicts includes Breaks.
	Depends, Recommends, Suggests, Conflicts, Provides RelationField
}

// RelationField is the value of a field such as Depends.
type RelationField string

// Relation is one alternative in a [RelationField]. Only its Name is always set.
type Relation struct{ Name, Architecture, Operator, Version string }

// ReadRelatedPackages calls visit for each paragraph of content.
func ReadRelatedPackages(content io.Reader, visit func(*RelatedPackage)) error {
	fieldNames := []string{
		"Package", "Version", "Architecture", "Multi-Arch", "SHA256", "Status", "Essential",
		"Pre-Depends", "Depends", "Recommends", "Breaks", "Conflicts", "Provides", "Suggests",
	}
	return scanParagraphs(content, fieldNames, func(values [][]byte) error {
		visit(&RelatedPackage{
			Name: string(values[0]), Version: string(values[1]), Architecture: string(values[2]),
			MultiArch: string(values[3]), SHA256: strings.ToLower(string(values[4])),
			IsInstalled: isInstalledStatus(values[5]), IsEssential: string(values[6]) == "yes",
			Depends:    RelationField(string(values[7]) + "," + string(values[8])),
			Recommends: RelationField(values[9]),
			Conflicts:  RelationField(string(values[10]) + "," + string(values[11])),
			Provides:   RelationField(values[12]),
			Suggests:   RelationField(values[13]),
		})
		return nil
	})
}

// Groups returns the alternatives of each entry of f.
func (f RelationField) Groups() iter.Seq[[]Relation] {
	return func(yield func([]Relation) bool) {
		for entry := range strings.SplitSeq(string(f), ",") {
			var group []Relation
			for text := range strings.SplitSeq(entry, "|") {
				if relation := parseRelation(text); relation.Name != "" {
					group = append(group, relation)
				}
			}
			if len(group) > 0 && !yield(group) {
				return
			}
		}
	}
}

func parseRelation(text string) (relation Relation) {
	name, constraint, _ := strings.Cut(text, "(")
	relation.Name, relation.Architecture, _ = strings.Cut(strings.TrimSpace(name), ":")
	constraint, _, _ = strings.Cut(strings.TrimSpace(constraint), ")")
	operand := strings.TrimLeft(constraint, "<=>")
	relation.Operator, relation.Version = strings.TrimSuffix(constraint, operand), strings.TrimSpace(operand)
	return relation
}

// IsSatisfiedBy reports whether p has or provides the name and the version of r. It ignores architectures.
func (r Relation) IsSatisfiedBy(p *RelatedPackage) bool {
	if p.Name == r.Name && r.acceptsVersion(p.Version) {
		return true
	}
	for group := range p.Provides.Groups() {
		if group[0].Name == r.Name && r.acceptsVersion(group[0].Version) {
			return true
		}
	}
	return false
}

// acceptsVersion takes "" for a virtual package without a version.
func (r Relation) acceptsVersion(actual string) bool {
	if r.Version == "" || actual == "" {
		return r.Version == ""
	}
	switch order := CompareVersions(actual, r.Version); r.Operator {
	case "<<":
		return order < 0
	case "<=", "<":
		return order <= 0
	case ">=", ">":
		return order >= 0
	case ">>":
		return order > 0
	default:
		return order == 0
	}
}

// CompareVersions returns the sign of a minus b in dpkg's order.
func CompareVersions(a, b string) int {
	// apt accepts versions that violate the policy, for which Parse still returns the parts.
	first, _ := version.Parse(a)
	second, _ := version.Parse(b)
	return version.Compare(first, second)
}
