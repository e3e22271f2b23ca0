package postgres

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"

	"cleave/internal/base/config"
)

// Founded returns the repositories in which a node has seen a stanza.
func Founded(n config.Node, stanza string) []int { return readRepos(n, foundedNote, stanza) }

// NoteFounded is for Founded.
func NoteFounded(n config.Node, stanza string, repos []int) error {
	return writeRepos(n, foundedNote, stanza, repos)
}

var stanzaInScript = regexp.MustCompile(`'PGBACKREST_STANZA=([^']+)'`)

// noteEarlierStanza reads the archive script of a release before store format 11, which named no config-path. Such a release
// noted no repositories, and backed up to the first.
func noteEarlierStanza(n config.Node) error {
	script, _ := os.ReadFile(filepath.Join(n.Dir, scriptFile))
	if m := stanzaInScript.FindSubmatch(script); m != nil && !bytes.Contains(script, []byte("PGBACKREST_CONFIG_PATH=")) {
		return NoteFounded(n, string(m[1]), []int{1})
	}
	return nil
}

// readRepos returns none if the note is of another stanza, as after a change of archive.name.
func readRepos(n config.Node, note, stanza string) []int {
	var repos map[string][]int
	text, _ := os.ReadFile(filepath.Join(n.Dir, note))
	_ = json.Unmarshal(text, &repos) // a new node has no notes
	return repos[stanza]
}

func writeRepos(n config.Node, note, stanza string, repos []int) error {
	text, err := json.Marshal(map[string][]int{stanza: repos})
	if err != nil {
		return err
	}
	return writeFile(filepath.Join(n.Dir, note), string(text))
}
