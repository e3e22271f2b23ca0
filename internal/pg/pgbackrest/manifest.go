package pgbackrest

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"path"
	"slices"
	"strings"
)

const manifestFile = "backup.manifest"

// Some of pgBackRest's exit codes.
const checksumError, formatError, fileReadError, fileMissingError, cryptoError = 26, 29, 42, 55, 95

func exitsWith(err error, codes ...int) bool {
	exit, ok := errors.AsType[*exec.ExitError](err)
	return ok && slices.Contains(codes, exit.ExitCode())
}

// Garbled says whether a command has failed because it could not decrypt a file.
func Garbled(err error) bool { return exitsWith(err, cryptoError) }

// Damaged says whether a command has failed because a file in the repository is not as it was written.
func Damaged(err error) bool {
	return exitsWith(err, checksumError, formatError, fileReadError, fileMissingError, cryptoError)
}

// MissingFile returns a file that the restore of a backup would read, and that is gone or cut short in the options' repository.
// It goes by names and sizes. `verify` would read every byte.
func (o Options) MissingFile(ctx context.Context, stanza, label string) (string, error) {
	return (&backupFolder{o, path.Join("backup", stanza), map[string]map[string]listed{}}).missing(ctx, label)
}

type listed struct {
	Size int64 `json:"size"`
}

// A backupFolder has a stanza's backups.
type backupFolder struct {
	options Options
	path    string
	files   map[string]map[string]listed // of each backup that has been listed
}

func (f *backupFolder) missing(ctx context.Context, label string) (string, error) {
	name := path.Join(label, manifestFile)
	if there, err := f.has(ctx, name, 1); !there {
		return name, err
	}
	text, err := f.options.Run(ctx, "repo-get", path.Join(f.path, name))
	if err != nil && !Garbled(err) {
		return "", err
	}
	needs, blocksIn, whole := parseManifest(label, string(text))
	if !whole {
		return name, nil
	}
	for _, file := range slices.Sorted(maps.Keys(needs)) {
		if there, err := f.has(ctx, file, needs[file]); !there {
			return file, err
		}
	}
	for _, earlier := range blocksIn {
		if file, err := f.missing(ctx, earlier); file != "" || err != nil {
			return file, err
		}
	}
	return "", nil
}

func (f *backupFolder) has(ctx context.Context, file string, size int64) (bool, error) {
	label, name, _ := strings.Cut(file, "/")
	files, known := f.files[label]
	if !known {
		out, err := f.options.Run(ctx, "repo-ls", "--recurse", "--output=json", path.Join(f.path, label))
		if err == nil {
			err = json.Unmarshal(out, &files)
		}
		if err != nil {
			return false, err
		}
		f.files[label] = files
	}
	return files[name].Size >= size, nil
}

// parseManifest returns the least size of each file that a backup needs, its own or an earlier one's. If it stores files by blocks,
// only their maps say where those are, so blocksIn names the backup before it.
func parseManifest(label, text string) (needs map[string]int64, blocksIn []string, whole bool) {
	needs = map[string]int64{}
	var section, ending, prior string
	for line := range strings.Lines(text) {
		key, value, _ := strings.Cut(strings.TrimSpace(line), "=")
		switch {
		case strings.HasPrefix(key, "["):
			section = key
		case key == "backup-prior":
			prior = strings.Trim(value, `"`)
		case key == "option-compress-type" && value != `"none"`:
			ending = "." + strings.Trim(value, `"`)
		case key == "backrest-checksum": // which comes last
			whole = true
		case section == "[target:file]" && key != "":
			var file struct {
				Size      int64  `json:"size"`
				Stored    int64  `json:"repo-size"`
				Reference string `json:"reference"`
				Bundle    int64  `json:"bni"`
				Offset    int64  `json:"bno"`
				BlockSize int64  `json:"bi"`
			}
			at := strings.LastIndex(line, "={") // a name may have an equals sign
			if at < 0 || json.Unmarshal([]byte(line[at+1:]), &file) != nil {
				return nil, nil, false
			}
			name := line[:at] + ending
			if file.BlockSize > 0 {
				if name = line[:at] + ".pgbi"; prior != "" {
					blocksIn = []string{prior}
				}
			}
			if file.Bundle > 0 {
				name = fmt.Sprint("bundle/", file.Bundle)
			}
			if name = path.Join(cmp.Or(file.Reference, label), name); file.Size > 0 {
				needs[name] = max(needs[name], file.Offset+cmp.Or(file.Stored, file.Size))
			}
		}
	}
	return needs, blocksIn, whole
}
