package check

import (
	"context"
	"errors"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A planner evaluates the functions in a query, and in its tables' indexes, checks, statistics, policies and partition
// keys. It does so as whoever asks, and no role that cleave could take has only the rights of their authors.

var errForeignCode = errors.New("planning it could run the application's functions")

var identifier = regexp.MustCompile(`"(?:[^"]|"")+"|[\w$[:^ascii:]]+`)

// foreignCodeSQL follows everything that a query may name, and finds any function that no extension has brought. That
// may call any other, so it is harmless only if superusers own them all.
const foreignCodeSQL = `
	WITH RECURSIVE reached (class, id) AS (
		SELECT tableoid, oid FROM pg_class WHERE relname = ANY ($2)
		UNION SELECT tableoid, oid FROM pg_proc WHERE proname = ANY ($2)
		UNION SELECT tableoid, oid FROM pg_type WHERE typname = ANY ($2)
		UNION SELECT tableoid, oid FROM pg_operator WHERE oid >= 16384 AND (strpos($1, oprname) > 0 OR oprname IN ('=', '<>', '<', '>', '<=', '>=', '~~'))
		UNION SELECT tableoid, oid FROM pg_cast
		WHERE oid >= 16384 AND (castcontext = 'i' OR casttarget < 16384 OR casttarget IN (SELECT oid FROM pg_type WHERE typname = ANY ($2)))
		UNION
		SELECT next.* FROM reached, LATERAL (
			SELECT refclassid, refobjid FROM pg_depend WHERE (classid, objid) = (class, id)
			UNION ALL
			SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = (class, id) AND id >= 16384
				AND (class = 'pg_class'::regclass OR classid = 'pg_constraint'::regclass) AND CASE classid::regclass::text
					WHEN 'pg_class' THEN true
					WHEN 'pg_statistic_ext' THEN true
					WHEN 'pg_policy' THEN deptype = 'a'
					WHEN 'pg_rewrite' THEN deptype = 'i'
					WHEN 'pg_constraint' THEN EXISTS (SELECT FROM pg_constraint WHERE oid = objid AND contype = 'c')
					WHEN 'pg_attrdef' THEN EXISTS (SELECT FROM pg_attribute WHERE (attrelid, attnum, attgenerated) = (id, refobjsubid, 'v'))
				END) next
	), own AS (
		SELECT tableoid, oid, proowner FROM pg_proc p WHERE oid >= 16384 AND pronamespace NOT IN ('cleave'::regnamespace, pg_my_temp_schema())
			AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e'))
	)
	SELECT EXISTS (SELECT FROM own JOIN pg_roles r ON r.oid = proowner WHERE NOT rolsuper)
		AND EXISTS (SELECT FROM own JOIN reached ON (own.tableoid, own.oid) = (class, id))`

// refuseForeignCode comes before a store parses or plans a query.
func refuseForeignCode(ctx context.Context, conn *pgx.Conn, query string) error {
	var names []string
	for _, word := range identifier.FindAllString(query, -1) {
		names = append(names, word, strings.ToLower(word), strings.ReplaceAll(strings.Trim(word, `"`), `""`, `"`))
	}
	var found bool
	if err := conn.QueryRow(ctx, foreignCodeSQL, query, names).Scan(&found); err != nil || !found {
		return err
	}
	return errForeignCode
}
