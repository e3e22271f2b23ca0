package config

import (
	"cmp"
	"time"

	"cleave/internal/base/yamlfile"
)

// Archive has pgBackRest keep every store's backups and log. Without a name there is none.
type Archive struct {
	Name        string        `yaml:"name,omitempty"`       // of this cluster in the repository; a restored one takes another
	PGBackRest  string        `yaml:"pgbackrest,omitempty"` // that program's configuration file
	PointEvery  time.Duration `yaml:"point_every,omitempty"`
	BackupEvery time.Duration `yaml:"backup_every,omitempty"`
}

// PointInterval is the time between restore points.
func (a Archive) PointInterval() time.Duration { return cmp.Or(a.PointEvery, time.Minute) }

// BackupInterval is the time between a managed store's backups.
func (a Archive) BackupInterval() time.Duration { return cmp.Or(a.BackupEvery, 24*time.Hour) }

// StanzaOf returns pgBackRest's name for a store.
func (a Archive) StanzaOf(s Store) string { return cmp.Or(s.Stanza, a.Name+"-"+s.Name) }

func (v *validator) archive(root yamlfile.Place, c *Cluster) {
	a, at := c.Archive, root.Key("archive")
	for i, s := range c.Stores {
		switch at := root.Key("stores").Item(i); {
		case s.External == "" && s.Stanza != "":
			at.Key("stanza").Errorf("only an external store takes a stanza; cleave names the others'")
		case s.External != "" && s.Stanza == "" && a != Archive{}:
			at.Errorf("the cluster has an archive, so name the pgBackRest stanza that this store archives to")
		}
	}
	if a == (Archive{}) {
		return
	}
	v.name(at.Key("name"), "archive", a.Name)
	required(at.Key("pgbackrest"), a.PGBackRest)
	if a.PointInterval() < time.Second {
		at.Key("point_every").Errorf("point_every must be at least 1s")
	}
	if a.BackupInterval() < time.Minute {
		at.Key("backup_every").Errorf("backup_every must be at least 1m")
	}
}
