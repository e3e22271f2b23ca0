package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/node/postgres"
	"cleave/internal/pg/sqlstate"
)

const notePatience = 30 * time.Second

// unknown says whether the repository has no stanza for the database.
func (h *holding) unknown() bool { return h.folder == "" }

// createStanza does so only in repositories that have never had it. One that has lost it is most likely an empty mount point, and
// whatever went there would be gone once that is mounted.
func (k *keeper) createStanza(ctx context.Context, holdings []*holding) error {
	var had []int
	if err := k.note(ctx, `SELECT repositories FROM cleave.backups WHERE stanza = $1`, []any{k.cluster.Archive.StanzaOf(k.store)}, &had); err != nil {
		return err
	}
	if len(had) == 0 {
		had = postgres.Founded(k.node, holdings[0].stanza)
	}
	for _, held := range holdings {
		if held.unknown() && slices.Contains(had, held.repo.Key) {
			return fmt.Errorf("%s is gone; mount its repository, or if that is meant to be a new one, run `cleave pgbackrest %s -- stanza-create`", held.place, k.node.Name)
		}
	}
	options, err := login(ctx, k.cluster, k.store, k.node)
	if err != nil {
		return err
	}
	return options.Do(ctx, "stanza-create")
}

// noteRepositories tells the store, for the next primary, and the node, for as long as the store has no table to keep it in.
func (k *keeper) noteRepositories(ctx context.Context, holdings []*holding) error {
	var keys []int
	for _, held := range holdings {
		keys = append(keys, held.repo.Key)
	}
	if err := postgres.NoteFounded(k.node, holdings[0].stanza, keys); err != nil {
		return err
	}
	return k.note(ctx, `UPDATE cleave.backups SET stanza = $1, repositories = $2 WHERE stanza <> $1 OR repositories <> $2`, []any{k.cluster.Archive.StanzaOf(k.store), keys})
}

// encrypt takes a stanza that was begun without the cipher in conf.d. pgBackRest cannot add one, so the store goes on in a new stanza.
func (k *keeper) encrypt(ctx context.Context, plain *holding) error {
	options, err := login(ctx, k.cluster, k.store, k.node)
	if err != nil {
		return err
	}
	slog.Info("beginning an encrypted stanza", "after", plain.stanza)
	return options.WithCipher(plain.info.Unencrypted).With("stanza", encryptedStanza(plain.stanza)).Do(ctx, "stanza-create")
}

// unencrypted is for `cleave status` alone, since nothing has failed.
func (k *keeper) unencrypted(ctx context.Context, holdings []*holding) error {
	if len(holdings) == 0 {
		return nil
	}
	if plain, followed := strings.CutSuffix(holdings[0].stanza, encryptedStanza("")); followed {
		if info, _ := k.repo.stanza(plain).Info(ctx); len(info.Unencrypted) > 0 {
			return fmt.Errorf("its earlier stanza %s is not encrypted, and never expires; once you need none of its restore points, remove it from the repository", plain)
		}
	}
	return nil
}

// noteTrouble leaves it for `cleave status`.
func (k *keeper) noteTrouble(ctx context.Context, trouble error) error {
	var text string
	if trouble != nil {
		text = strings.ToValidUTF8(strings.ReplaceAll(trouble.Error(), "\n", "; "), "?")
	}
	return k.note(ctx, `UPDATE cleave.backups SET trouble = $1 WHERE trouble <> $1`, []any{text})
}

// note runs a statement on cleave.backups, and scans its row if it has one. A store that is new, or has yet to be upgraded, has no such
// table, and is backed up all the same.
func (k *keeper) note(ctx context.Context, sql string, args []any, into ...any) error {
	ctx, cancel := context.WithTimeout(ctx, notePatience)
	defer cancel()
	conn, err := postgres.Connect(ctx, k.cluster, k.node)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if err = conn.QueryRow(ctx, sql, args...).Scan(into...); errors.Is(err, pgx.ErrNoRows) || sqlstate.Of(err) == sqlstate.UndefinedTable {
		return nil
	}
	return err
}
