package view

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/sleep"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

var formatTag = fmt.Sprint("format ", store.Format)

// sharedCatalog returns a catalog of at least the grant's version. Every router asks at the same moment, and the
// query is costly, so one runs it and leaves a copy in the store for the rest. It has only what has changed since
// that router's earlier catalog, so one that is further behind runs the query too.
func sharedCatalog(ctx context.Context, g *store.Grant, earlier *catalog.Catalog) (*catalog.Catalog, error) {
	db, wanted := g.Pool, g.State.Catalog
	if g.State.Upgrading { // the copy is the older routers'
		_, loaded, err := load(ctx, db, earlier)
		return loaded, err
	}
	for pause := 5 * time.Millisecond; ; pause = min(2*pause, 50*time.Millisecond) {
		var packed []byte
		var claimed bool
		switch err := db.QueryRow(ctx, `SELECT * FROM cleave.catalog_copy($1)`, wanted).Scan(&packed, &claimed); {
		case err != nil:
			return nil, fmt.Errorf("look for a copy of the catalog: %w", err)
		case packed != nil:
			if shared, err := unpack(packed, earlier); !errors.Is(err, catalog.ErrIncomplete) {
				return shared, err
			}
			return loadAndShare(ctx, db, earlier)
		case claimed:
			return loadAndShare(ctx, db, earlier)
		case !sleep.For(ctx, pause):
			return nil, context.Cause(ctx)
		}
	}
}

func load(ctx context.Context, db *pgxpool.Pool, earlier *catalog.Catalog) (text []byte, _ *catalog.Catalog, _ error) {
	if err := db.QueryRow(ctx, catalog.LoadSQL, "", earlier.Stamps()).Scan(&text); err != nil {
		return nil, nil, fmt.Errorf("load the catalog: %w", err)
	}
	loaded, err := catalog.Decode(text, earlier)
	return text, loaded, err
}

func loadAndShare(ctx context.Context, db *pgxpool.Pool, earlier *catalog.Catalog) (*catalog.Catalog, error) {
	text, loaded, err := load(ctx, db, earlier)
	if err != nil {
		return nil, err
	}
	var packed bytes.Buffer
	zip, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // fails only for an invalid level
	zip.Comment = formatTag
	_, _ = zip.Write(text) // a buffer takes everything
	_ = zip.Close()
	_, err = db.Exec(ctx, `UPDATE cleave.catalog_copy SET at = now(), version = $1, packed = $2 WHERE coalesce(version < $1, true)`,
		loaded.Version, packed.Bytes())
	if err != nil {
		slog.Warn("cannot share the catalog with other routers", "error", err)
	}
	return loaded, nil
}

func unpack(packed []byte, earlier *catalog.Catalog) (*catalog.Catalog, error) {
	zip, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	if zip.Comment != formatTag {
		return nil, catalog.ErrIncomplete
	}
	text, err := io.ReadAll(zip)
	if err != nil {
		return nil, err
	}
	return catalog.Decode(text, earlier)
}
