// Command generate writes the man pages and shell completions of pkgswarm into a directory.
package main

import (
	"errors"
	"log"
	"os"
	"path/filepath"

	"github.com/spf13/cobra/doc"

	"pkgswarm/internal/cli"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: generate OUTPUT_DIRECTORY")
	}
	outputDirectory, root := os.Args[1], cli.NewRootCommand()
	root.DisableAutoGenTag = true
	header := &doc.GenManHeader{Section: "1", Source: "pkgswarm", Manual: "pkgswarm manual"}
	if err := errors.Join(
		doc.GenManTree(root, header, filepath.Join(outputDirectory, "man")),
		root.GenBashCompletionFileV2(filepath.Join(outputDirectory, "completion.bash"), true),
		root.GenZshCompletionFile(filepath.Join(outputDirectory, "completion.zsh")),
		root.GenFishCompletionFile(filepath.Join(outputDirectory, "completion.fish"), true),
	); err != nil {
		log.Fatal(err)
	}
}
