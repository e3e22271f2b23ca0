package group

import (
	"fmt"
	"os"

	"cleave/internal/base/yamlfile"
)

// FileVersion is the format of a groups file.
const FileVersion = 1

type groupsFile struct {
	Version int           `yaml:"version"`
	Groups  []Declaration `yaml:"groups"`
}

// ReadFile reads a groups file. Its errors give their lines, and so do those of Declare for what it returns.
func ReadFile(name string) ([]Declaration, error) {
	text, err := os.ReadFile(name)
	if err != nil {
		return nil, fmt.Errorf("read the groups file: %w", err)
	}
	var file groupsFile
	root, err := yamlfile.Decode(name, text, &file)
	if err != nil {
		return nil, err
	}
	if file.Version != FileVersion {
		root.Key("version").Errorf("this cleave reads version %d of the groups file; write `version: %[1]d`", FileVersion)
	}
	if file.Groups == nil {
		root.Key("groups").Errorf("there are no groups; list them under `groups:`")
	}
	for i := range file.Groups {
		d := &file.Groups[i]
		d.at = root.Key("groups").Item(i)
		for _, required := range []struct {
			key    string
			length int
		}{{"name", len(d.Name)}, {"owner", len(d.Owner)}, {"tables", len(d.Tables)}} {
			if required.length == 0 {
				d.at.Key(required.key).Errorf("this group has no %s", required.key)
			}
		}
	}
	return file.Groups, root.Mistakes()
}
