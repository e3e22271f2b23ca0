package pgbackrest

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Stanza is what the repositories have under one name.
type Stanza struct {
	Repos     []Repo `json:"repo"`
	Databases []struct {
		Database
		System uint64 `json:"system-id"`
	} `json:"db"` // the last is the one whose log it takes
	Backups  []Backup  `json:"backup"` // oldest first
	Archives []Archive `json:"archive"`

	Unencrypted []int   `json:"-"` // the repositories where it has no cipher, although conf.d sets one
	Options     Options `json:"-"` // that open it
}

// Repo is one of the repositories that the configuration names.
type Repo struct {
	Key    int    `json:"key"`
	Cipher string `json:"cipher"`
	Status struct {
		Code    int    `json:"code"`
		Message string `json:"message"`
	} `json:"status"`
}

func (r Repo) unreadable() bool { return r.Status.Code == 99 }

// Encrypted says whether the options have a cipher for it.
func (r Repo) Encrypted() bool { return r.Cipher != "none" }

func (r Repo) undeciphered() bool {
	return r.unreadable() && strings.Contains(r.Status.Message, "CryptoError")
}

// Database is one of those that a stanza has stood for, in one repository.
type Database struct {
	ID   int `json:"id"`
	Repo int `json:"repo-key"`
}

// Archive is a folder with a database's log.
type Archive struct {
	Database Database `json:"database"`
	ID       string   `json:"id"`
	Max      string   `json:"max"`
}

// Backup is a finished one.
type Backup struct {
	Database Database `json:"database"`
	Label    string   `json:"label"`
	Type     string   `json:"type"`
	Error    bool     `json:"error"` // it has pages with bad checksums
	Archive  struct {
		Start string `json:"start"`
		Stop  string `json:"stop"`
	} `json:"archive"`
	LSN struct {
		Start string `json:"start"`
		Stop  string `json:"stop"`
	} `json:"lsn"`
	Timestamp struct {
		Stop int64 `json:"stop"`
	} `json:"timestamp"`
}

// Info describes the stanza of the options, if any repository can be read. One that does not exist is empty.
// Before store format 11 conf.d was not read, so a stanza may lack the cipher that it sets. pgBackRest cannot add one, so such a stanza is opened without.
func (o Options) Info(ctx context.Context) (Stanza, error) {
	s, err := o.info(ctx)
	if !slices.ContainsFunc(s.Repos, Repo.undeciphered) {
		return s, err
	}
	var unencrypted []int
	byFile, _ := o.without("config-path").info(ctx)
	for _, repo := range s.Repos {
		if repo.undeciphered() && byFile.isPlainIn(repo.Key) {
			unencrypted = append(unencrypted, repo.Key)
		}
	}
	if len(unencrypted) > 0 {
		s, err = o.WithoutCipher(unencrypted).info(ctx)
		s.Unencrypted = unencrypted
	}
	return s, err
}

func (s Stanza) isPlainIn(key int) bool {
	return slices.ContainsFunc(s.Readable(), func(r Repo) bool { return r.Key == key && !r.Encrypted() }) &&
		slices.ContainsFunc(s.Archives, func(a Archive) bool { return a.Database.Repo == key })
}

func (o Options) info(ctx context.Context) (Stanza, error) {
	out, err := o.Run(ctx, "info", "--output=json")
	if err != nil {
		return Stanza{}, err
	}
	stanzas := [1]Stanza{{Options: o}}
	if err = json.Unmarshal(out, &stanzas); err == nil && len(stanzas[0].Readable()) == 0 {
		err = cmp.Or(stanzas[0].Unreadable(), errors.New("pgbackrest names no repository"))
	}
	return stanzas[0], err
}

// In returns the options that open it in one repository.
func (s Stanza) In(repo int) Options { return s.Options.With("repo", fmt.Sprint(repo)) }

// Readable returns the repositories that the description covers.
func (s Stanza) Readable() []Repo { return slices.DeleteFunc(slices.Clone(s.Repos), Repo.unreadable) }

// Unreadable says why it leaves one out.
func (s Stanza) Unreadable() error {
	if i := slices.IndexFunc(s.Repos, Repo.unreadable); i >= 0 {
		return fmt.Errorf("pgbackrest cannot read its repository %d: %s", s.Repos[i].Key, s.Repos[i].Status.Message)
	}
	return nil
}

// System returns the identifier of the database whose log the stanza takes, or 0.
func (s Stanza) System() uint64 {
	if len(s.Databases) == 0 {
		return 0
	}
	return s.Databases[len(s.Databases)-1].System
}

func (s Stanza) find(system uint64, repo int) Database {
	for _, db := range slices.Backward(s.Databases) {
		if db.System == system && db.Repo == repo {
			return db.Database
		}
	}
	return Database{}
}

// BackupsOf returns a database's in one repository.
func (s Stanza) BackupsOf(system uint64, repo int) []Backup {
	db := s.find(system, repo)
	return slices.DeleteFunc(slices.Clone(s.Backups), func(b Backup) bool { return b.Database != db })
}

// ArchiveOf returns the log that goes with BackupsOf, if the repository knows the database.
func (s Stanza) ArchiveOf(system uint64, repo int) Archive {
	db := s.find(system, repo)
	if i := slices.IndexFunc(s.Archives, func(a Archive) bool { return a.Database == db }); i >= 0 {
		return s.Archives[i]
	}
	return Archive{}
}
