package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"cleave/internal/base/config"
	"cleave/internal/pg/pgbackrest"
)

// stanzaOf returns the stanza for the database that a store now is. A managed store that was taken out and has come back
// empty gets another, so the points of its earlier life can still be restored.
func (r Repository) stanzaOf(ctx context.Context, c *config.Cluster, sc config.Store, system uint64) (string, pgbackrest.Stanza, error) {
	name, info, err := r.inUse(ctx, c.Archive.StanzaOf(sc))
	if err != nil || info.System() == system {
		return name, info, err
	}
	if sc.External != "" || sc.Name == c.Stores[0].Name {
		if info.System() != 0 {
			err = fmt.Errorf("stanza %s holds another database than store %s; give archive.name, or an external store's stanza, a value of its own", name, sc.Name)
		}
		return name, info, err
	}
	later, own, err := r.inUse(ctx, fmt.Sprint(c.Archive.StanzaOf(sc), "-", system))
	if info.System() == 0 && own.System() == 0 {
		return name, info, err
	}
	return later, own, err
}

// encryptedStanza follows one that was begun without the cipher in conf.d.
func encryptedStanza(plain string) string { return plain + "-ENCRYPTED" } // no store's name has a capital

// inUse returns a stanza, or else the encrypted one that has followed it, once every repository has that.
func (r Repository) inUse(ctx context.Context, name string) (string, pgbackrest.Stanza, error) {
	info, err := r.infoOfAll(ctx, name)
	if err != nil || info.System() != 0 && len(info.Unencrypted) == 0 {
		return name, info, err
	}
	next, err := r.infoOfAll(ctx, encryptedStanza(name))
	if next.System() == 0 || info.System() != 0 && slices.ContainsFunc(holdingsOf(name, next, next.System()), (*holding).unknown) {
		return name, info, err
	}
	return encryptedStanza(name), next, err
}

// infoOfAll fails if any repository cannot be read. Only a restore can do without one.
func (r Repository) infoOfAll(ctx context.Context, stanza string) (pgbackrest.Stanza, error) {
	info, err := r.stanza(stanza).Info(ctx)
	return info, cmp.Or(err, info.Unreadable())
}
