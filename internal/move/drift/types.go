package drift

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"cleave/internal/store"
)

// A type can keep its name and mean other values, as when a domain or an enum is replaced.

type userType struct {
	oid        uint32
	name       string
	definition string
	parts      []uint32 // the types that it is made of
}

const typesSQL = `
SELECT t.oid::regtype::text, t.oid, typname, cleave.unshared(concat(typtype, typnotnull, format_type(nullif(typbasetype, 0), typtypmod), typcollation::regcollation,
		ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder), rngsubtype::regtype, attributes,
		(SELECT string_agg(d, ' ' ORDER BY d) FROM pg_constraint k, pg_get_constraintdef(k.oid) d WHERE contypid = t.oid AND contype = 'c'))),
	ARRAY[typbasetype, typelem, coalesce(rngsubtype, 0)] || parts
FROM pg_type t LEFT JOIN pg_range ON t.oid IN (rngtypid, rngmultitypid), LATERAL (
	SELECT string_agg(concat(attname, ' ', format_type(atttypid, atttypmod), attcollation::regcollation), ',' ORDER BY attnum), array_agg(atttypid)
	FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped) a (attributes, parts)
WHERE t.oid >= 16384 AND typnamespace::regnamespace::text !~ '^(pg_|cleave$)'`

func loadTypes(ctx context.Context, g *store.Grant) (map[string]userType, error) {
	var qualified string
	var t userType
	types := map[string]userType{}
	rows, _ := g.Pool.Query(ctx, typesSQL)
	_, err := pgx.ForEachRow(rows, []any{&qualified, &t.oid, &t.name, &t.definition, &t.parts}, func() error { types[qualified] = t; return nil })
	return types, err
}

// compareTypes returns the names of those of our types that differ, or are made of one that does.
func compareTypes(ours, theirs map[string]userType) map[uint32]string {
	differ := map[uint32]string{}
	for found := -1; found < len(differ); {
		found = len(differ)
		for qualified, t := range ours {
			if theirs[qualified].definition != t.definition || slices.ContainsFunc(t.parts, func(part uint32) bool { return differ[part] != "" }) {
				differ[t.oid] = t.name
			}
		}
	}
	return differ
}
