package pgdump

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/sql/catalog"
)

// An object is known by its catalog and its OID, since a name can pass for any other part of an entry.
type object struct{ Class, OID uint32 }

// An entry is a line in the table of contents of a dump.
type entry struct {
	object
	line string
	rest string // of the line, which begins with its kind
	mend mend
	then string // see Follow
}

// A mend is what one entry needs beyond pg_dump's text, if it is to mean what it does in the first store.
type mend struct {
	Own      bool   // it is cleave's, and is left out
	Siblings string // those that have the same are restored in the order in which PostgreSQL checks them
	Path     string // the search_path that it needs
	Method   string // its access method, if not the heap; pg_dump would name a placeholder's guard
	Passes   bool   // it is partitioned, and passes a method on to its partitions

	// An heir whose columns pg_dump would put in another order has, for a moment, a first parent with the true one.
	Heir, Parents    string
	Shape, MakeShape string // that parent's name, and the statements that create it

	NotNull []string // the columns that it only inherits, if they are NOT NULL in a server before 18
}

// edits says whether the entry's own text is changed.
func (m mend) edits() bool { return m.Shape != "" || m.NotNull != nil }

const foreignKeys = "foreign keys"

// mendsSQL needs an empty search_path.
//
// Siblings: PostgreSQL checks a row's keys in the order in which they were made, where pg_dump goes by name. Which error a
// write gets depends on that, and even whether a delete succeeds.
//
// Path: USING, IS DISTINCT FROM, NULLIF, a simple CASE and a comparison of rows cannot name their operators' schema, so
// under pg_dump's empty search_path an extension's type would be compared as the type that it can be cast to.
//
// Shape: INHERITS puts a parent's columns first, also those that the parent got after the heir had some of its own.
const mendsSQL = `
	WITH methods AS (
		SELECT c.oid, relkind = 'p' AS passes, quote_ident(amname) AS method FROM pg_class c LEFT JOIN cleave.guard_methods ON guard = relam
		JOIN pg_am a ON a.oid = coalesce(original, relam) WHERE relkind IN ('r', 'm') AND a.oid <> 2 OR relkind = 'p')
	SELECT class, oid, bool_or(own), max(siblings), max(path), oid::regclass::text, max(parents), max(shape), max(make_shape),
		coalesce((SELECT method FROM methods t WHERE (class, t.oid) = ('pg_class'::regclass, m.oid)), ''),
		class = 'pg_class'::regclass AND oid IN (SELECT oid FROM methods WHERE passes) FROM (
		SELECT t.tableoid, t.oid, true, '', '', '', '', '' FROM pg_trigger t JOIN pg_proc f ON f.oid = tgfoid WHERE pronamespace = 'cleave'::regnamespace
		UNION ALL
		SELECT t.tableoid, t.oid, true, '', '', '', '', '' FROM pg_event_trigger t JOIN pg_proc f ON f.oid = evtfoid WHERE pronamespace = 'cleave'::regnamespace
		UNION ALL
		SELECT 'pg_class'::regclass, oid, false, '', '', '', '', '' FROM methods
		UNION ALL
		SELECT 'pg_class'::regclass, indexrelid, false, indrelid::text, '', '', '', '' FROM pg_index
		UNION ALL
		SELECT tableoid, oid, false, CASE contype WHEN 'f' THEN '` + foreignKeys + `' ELSE conrelid::text END, '', '', '', ''
		FROM pg_constraint WHERE contype IN ('f', 'p', 'u', 'x')
		UNION ALL
		SELECT e.class, e.oid, false, '', string_agg(DISTINCT oprnamespace::regnamespace::text, ', '), '', '', ''
		FROM pg_depend d
		JOIN pg_operator o ON (d.refclassid, d.refobjid) = (o.tableoid, o.oid) AND oprname IN ('=', '<>', '<', '<=', '>', '>='),
		LATERAL (
			SELECT d.classid, d.objid WHERE d.classid NOT IN ('pg_constraint'::regclass, 'pg_operator'::regclass)
			UNION ALL SELECT 'pg_class'::regclass, ev_class FROM pg_rewrite w WHERE (w.tableoid, w.oid) = (d.classid, d.objid) AND ev_type = '1'
			UNION ALL SELECT 'pg_class'::regclass, adrelid FROM pg_attrdef a WHERE (a.tableoid, a.oid) = (d.classid, d.objid)
			UNION ALL SELECT v.* FROM pg_constraint k, LATERAL (VALUES (k.tableoid, k.oid), ('pg_class'::regclass, conrelid), ('pg_type'::regclass, contypid)) v
				WHERE (k.tableoid, k.oid) = (d.classid, d.objid) AND contype = 'c'
			UNION ALL SELECT k.tableoid, k.oid FROM pg_constraint k WHERE ('pg_class'::regclass, conindid) = (d.classid, d.objid) AND contype = 'x'
		) e (class, oid)
		WHERE e.oid <> 0 GROUP BY e.class, e.oid
		UNION ALL
		SELECT c.tableoid, c.oid, false, '', '',
			(SELECT string_agg(inhparent::regclass::text, ', ' ORDER BY inhseqno) FROM pg_inherits WHERE inhrelid = c.oid),
			shape, format('CREATE TABLE %s (%s); ALTER TABLE %1$s %3$s;', shape,
				string_agg(concat(quote_ident(attname), ' ', format_type(atttypid, atttypmod), ' COLLATE ' || nullif(attcollation, 0)::regcollation,
					CASE WHEN attgenerated <> '' AND (attinhcount > 0 OR current_setting('server_version_num')::int >= 160000) THEN
						format(' GENERATED ALWAYS AS (%s) %s', pg_get_expr(adbin, adrelid), CASE attgenerated WHEN 's' THEN 'STORED' ELSE 'VIRTUAL' END) END), ', ' ORDER BY attnum),
				string_agg(format('ALTER %I SET STORAGE %s', attname, CASE coalesce(inherited.storage, typstorage)
					WHEN 'p' THEN 'PLAIN' WHEN 'e' THEN 'EXTERNAL' WHEN 'm' THEN 'MAIN' ELSE 'EXTENDED' END), ', '))
		FROM pg_class c CROSS JOIN format('%s.cleave_shape', relnamespace::regnamespace) shape
		JOIN pg_attribute a ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped JOIN pg_type t ON t.oid = atttypid
		LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
		LEFT JOIN LATERAL (SELECT ARRAY[inhseqno, p.attnum] AS place, p.attstorage AS storage FROM pg_inherits JOIN pg_attribute p ON p.attrelid = inhparent
			WHERE inhrelid = c.oid AND p.attname = a.attname ORDER BY 1 LIMIT 1) inherited ON true
		WHERE relkind = 'r' AND NOT relispartition AND c.oid IN (SELECT inhrelid FROM pg_inherits)
		GROUP BY c.tableoid, c.oid, shape HAVING array_agg(attnum ORDER BY attnum) <> array_agg(attnum ORDER BY inherited.place, attnum)
	) m (class, oid, own, siblings, path, parents, shape, make_shape) GROUP BY class, oid`

func readMends(ctx context.Context, conn *pgx.Conn) (map[object]mend, error) {
	mends := map[object]mend{}
	var o object
	var m mend
	rows, _ := conn.Query(ctx, mendsSQL)
	_, err := pgx.ForEachRow(rows, []any{&o.Class, &o.OID, &m.Own, &m.Siblings, &m.Path, &m.Heir, &m.Parents, &m.Shape, &m.MakeShape, &m.Method, &m.Passes},
		func() error { mends[o] = m; return nil })
	if err != nil {
		return nil, err
	}
	var heir string
	var columns []string
	rows, _ = conn.Query(ctx, notNullSQL)
	_, err = pgx.ForEachRow(rows, []any{&o.Class, &o.OID, &heir, &columns}, func() error {
		m := mends[o]
		m.Heir, m.NotNull = heir, slices.Clone(columns)
		mends[o] = m
		return nil
	})
	return mends, err
}

const notNullSQL = `SELECT c.tableoid, c.oid, c.oid::regclass::text, array_agg(attname::text) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
	WHERE attnotnull AND NOT attislocal AND NOT relispartition AND current_setting('server_version_num')::int < 180000 GROUP BY 1, 2`

var entryLine = regexp.MustCompile(`(?m)^\d+; (\d+) (\d+) (.*)\n`)

// Part is some of a dump's entries, in order.
type Part []entry

// The passes in which pg_restore would give a whole dump.
const (
	mainPass = iota
	privilegePass
	triggerPass
)

var (
	privileges    = regexp.MustCompile(`^(DEFAULT )?ACL `)
	eventTriggers = regexp.MustCompile(`^((COMMENT|SECURITY LABEL) - )?EVENT TRIGGER `)
	extras        = regexp.MustCompile(`^(BLOBS? |((COMMENT|SECURITY LABEL|ACL) - )?(PUBLICATION|LARGE OBJECTS?) )`)
)

func (e entry) pass() int {
	const defaults = 2604 // pg_attrdef, whose entry could be DEFAULT in a schema named ACL
	switch {
	case privileges.MatchString(e.rest) && e.Class != defaults:
		return privilegePass
	case eventTriggers.MatchString(e.rest):
		return triggerPass
	}
	return mainPass
}

// arrange returns the entries to restore, in order. Whoever restores rows sees to the materialized views.
func arrange(list string, mends map[object]mend) (entries Part) {
	var listed []entry
	siblings := map[string][]entry{}
	for _, m := range entryLine.FindAllStringSubmatch(list, -1) {
		class, _ := strconv.ParseUint(m[1], 10, 32)
		oid, _ := strconv.ParseUint(m[2], 10, 32)
		e := entry{object: object{uint32(class), uint32(oid)}, line: m[0], rest: m[3]}
		if e.mend = mends[e.object]; !e.mend.Own && (!strings.HasPrefix(e.rest, "MATERIALIZED VIEW DATA ") || class != 0) {
			listed, siblings[e.mend.Siblings] = append(listed, e), append(siblings[e.mend.Siblings], e)
		}
	}
	for _, e := range listed {
		if e.mend.Siblings == "" {
			entries = append(entries, e)
			continue
		}
		order := cmp.Compare[uint32]
		if e.mend.Siblings == foreignKeys {
			order = catalog.CompareKeys
		}
		// All go in the first one's place, ahead of their comments and of the views that rely on them.
		entries = append(entries, slices.SortedFunc(slices.Values(siblings[e.mend.Siblings]), func(a, b entry) int { return order(a.OID, b.OID) })...)
		delete(siblings, e.mend.Siblings)
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return a.pass() - b.pass() })
	return entries
}

// Follow has the script run some SQL as soon as it has made an object, which a catalog's OID and its own name.
func (a *Archive) Follow(class, oid uint32, sql string) (found bool) {
	i := slices.IndexFunc(a.entries, func(e entry) bool { return e.object == object{class, oid} })
	if i >= 0 {
		a.entries[i].then += sql
	}
	return i >= 0
}

// Whole returns every entry.
func (a *Archive) Whole() Part { return a.entries }

// Extras returns the large objects and the publications.
func (a *Archive) Extras() Part {
	return slices.DeleteFunc(slices.Clone(a.entries), func(e entry) bool { return !extras.MatchString(e.rest) })
}

// Split cuts the whole where the rows belong, and before the event triggers. The dump's sections would not do: a view can need a key,
// and a function that view.
func (a *Archive) Split(ctx context.Context) (beforeRows, afterRows, triggers Part, _ error) {
	list, err := a.list(ctx, "--section=post-data")
	late := map[string]bool{}
	for line := range strings.Lines(list) {
		late[line] = true
	}
	rest := a.entries
	take := func(while func(entry) bool) (part Part) {
		for ; len(rest) > 0 && while(rest[0]); rest = rest[1:] {
			part = append(part, rest[0])
		}
		return part
	}
	beforeRows = take(func(e entry) bool { return e.pass() == mainPass && !late[e.line] })
	afterRows = take(func(e entry) bool { return e.pass() != triggerPass })
	return beforeRows, afterRows, rest, err
}
