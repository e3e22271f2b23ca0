package overlay

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
)

// column is one of a system relation, whose columns depend on the server's version.
type column struct{ Name, Type string }

// relation puts a subquery with the same columns in place of a system relation.
func (w *rewriter) relation(n *pg.Node) {
	named := n.GetRangeVar()
	rel := w.catalog.Lookup(w.path, named.Schemaname, named.Relname)
	if rel == nil || !rel.System {
		return
	}
	sql := w.query(rel.Name)
	if sql == "" || w.err != nil {
		return
	}
	if tree, err := (analyze.Statement{SQL: sql}).Tree(); w.ok(err) {
		alias := cmp.Or(named.Alias, &pg.Alias{Aliasname: rel.Name})
		n.Node = &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{Subquery: tree, Alias: alias}}
		w.replaced, w.changed = append(w.replaced, rel.Name), true
		if rel.Name == "pg_class" {
			w.classNodes = append(w.classNodes, n)
		}
	}
}

func (w *rewriter) query(relation string) string {
	switch {
	case relation == "pg_class":
		return w.classes()
	case relation == "pg_matviews":
		return w.materializedViews()
	case relation == "pg_settings":
		return w.settings()
	case strings.HasPrefix(relation, "pg_stats"):
		return w.columnStatistics(relation)
	case relation == "pg_stat_activity":
		return w.activity()
	case relation == "pg_prepared_statements":
		return records(w.Value(w.Prepared()), w.columns(relation))
	case analyze.IsStatisticsView(relation):
		key := "relid"
		if strings.HasSuffix(relation, "indexes") {
			key = "indexrelid"
		}
		return w.amended(relation, key, func(name string) bool { return !strings.HasSuffix(name, "relid") && !strings.HasSuffix(name, "name") })
	}
	return ""
}

// classes gives pg_class.
func (w *rewriter) classes() (sql string) {
	facts := append([]string{"relispopulated"}, analyze.ClassStatistics...)
	if w.mentions[""] || slices.ContainsFunc(facts, func(name string) bool { return w.mentions[name] }) {
		sql = w.amended("pg_class", "oid", func(name string) bool { return slices.Contains(facts, name) })
	}
	if sql != "" || !w.mentions[""] && !w.mentions["relam"] || len(w.catalog.Groups) == 0 {
		return sql
	}
	var results []string
	for _, c := range w.columns("pg_class") {
		results = append(results, c.shown())
	}
	return `SELECT ` + strings.Join(results, ", ") + ` FROM pg_catalog.pg_class r`
}

// shown selects a column of r. A placeholder's access method is cleave's, and its name has the OID of the table's own.
func (c column) shown() string {
	if c.Name == "relam" {
		return `coalesce((SELECT pg_catalog.substr(amname, 14)::pg_catalog.oid FROM pg_catalog.pg_am g WHERE g.oid = r.relam AND amname ^@ 'cleave_guard_'), r.relam) AS relam`
	}
	return "r." + c.Name
}

// amended returns a relation's rows, with some columns as the owner has them of the relation that key names.
func (w *rewriter) amended(relation, key string, isFact func(column string) bool) string {
	var pairs, results []string
	for _, c := range w.columns(relation) {
		result := c.shown()
		if isFact(c.Name) {
			pairs = append(pairs, fmt.Sprintf("'%s', %[1]s", c.Name))
			result = fmt.Sprintf("CASE WHEN facts IS NULL THEN r.%s ELSE (facts ->> '%[1]s')::%s END AS %[1]s", c.Name, c.Type)
		}
		results = append(results, result)
	}
	facts := w.gather(w.Owners(fmt.Sprintf(`SELECT pg_catalog.jsonb_object_agg(cleave.relation_key(%s), pg_catalog.jsonb_build_object(%s))
		FROM pg_catalog.%s WHERE %[1]s IN (SELECT cleave.relations_of($1))`, key, strings.Join(pairs, ", "), relation), nil))
	if facts == "" {
		return ""
	}
	return fmt.Sprintf(`SELECT %s FROM pg_catalog.%s r, LATERAL (SELECT %s -> cleave.relation_key(r.%s)) f (facts)`,
		strings.Join(results, ", "), relation, facts, key)
}

// settings gives pg_settings. A pooled connection is given a session's start-up options by SET.
func (w *rewriter) settings() string {
	startup, err := w.Startup()
	if !w.ok(err) {
		return ""
	}
	own := map[string]string{
		"reset_val": `coalesce(began ->> 'setting', reset_val) AS reset_val`,
		"source":    `CASE WHEN began ->> 'setting' = setting THEN cleave.known_source(name, began ->> 'source') ELSE source END AS source`,
	}
	var results []string
	for _, c := range w.columns("pg_settings") {
		results = append(results, cmp.Or(own[c.Name], c.Name))
	}
	return `SELECT ` + strings.Join(results, ", ") + ` FROM pg_catalog.pg_settings, LATERAL (SELECT ` + w.Value(startup) + ` -> name) b (began)`
}

// materializedViews gives pg_matviews. Only a view's owner knows whether it is filled.
func (w *rewriter) materializedViews() string {
	const name = `cleave.qualified(schemaname, matviewname)`
	filled := w.gather(w.Owners(`SELECT pg_catalog.jsonb_object_agg(`+name+`, ispopulated) FROM pg_catalog.pg_matviews WHERE $1::jsonb ? `+name, nil))
	if filled == "" {
		return ""
	}
	return `SELECT schemaname, matviewname, matviewowner, tablespace, hasindexes,
		coalesce((` + filled + ` ->> ` + name + `)::pg_catalog.bool, ispopulated) AS ispopulated, definition FROM pg_catalog.pg_matviews`
}

// No constant can have these types, so their columns are text.
var unwritable = strings.NewReplacer("anyarray", "text", "pg_ndistinct", "text", "pg_dependencies", "text")

// columnStatistics gives pg_stats, or a view of extended statistics.
func (w *rewriter) columnStatistics(relation string) string {
	const name = `cleave.qualified(schemaname, tablename)`
	moved := w.gather(w.Owners(`SELECT $1::jsonb`, nil))
	if moved == "" {
		return ""
	}
	columns := w.columns(relation)
	var results []string
	for i, c := range columns {
		columns[i].Type = unwritable.Replace(c.Type)
		results = append(results, c.Name+"::"+columns[i].Type)
	}
	rows := `SELECT ` + strings.Join(results, ", ") + ` FROM pg_catalog.` + relation + ` WHERE `
	facts := w.gather(w.Owners(`SELECT coalesce(pg_catalog.jsonb_agg(s), '[]') FROM (`+rows+`$1::jsonb ? `+name+`) s`, nil))
	return rows + `NOT ` + moved + ` ? ` + name + ` UNION ALL ` + records(facts, columns)
}

// activity adds the other stores' backends that are at work for a client.
func (w *rewriter) activity() string {
	facts := w.gather(w.Running(fmt.Sprintf(`SELECT pg_catalog.jsonb_agg(pg_catalog.to_jsonb(a) || pg_catalog.jsonb_build_object('pid', pid + ($1::int << %d)))
		FROM pg_catalog.pg_stat_activity a WHERE backend_type = 'client backend' AND datname = pg_catalog.current_database()
		AND state <> 'idle' AND application_name <> 'cleave' AND pid <> pg_catalog.pg_backend_pid()`, PIDBits)))
	if facts == "" {
		return ""
	}
	columns := w.columns("pg_stat_activity")
	own := map[string]string{
		"datid":    `(SELECT oid FROM pg_catalog.pg_database WHERE datname = a.datname)`,
		"usesysid": `(SELECT oid FROM pg_catalog.pg_roles WHERE rolname = a.usename)`,
	}
	var results []string
	for _, c := range columns {
		results = append(results, cmp.Or(own[c.Name], c.Name))
	}
	return `TABLE pg_catalog.pg_stat_activity UNION ALL SELECT ` + strings.Join(results, ", ") + ` FROM (` + records(facts, columns) + `) a`
}

// records returns the query whose rows are the objects of a JSON array.
func records(array string, columns []column) string {
	var definitions []string
	for _, c := range columns {
		definitions = append(definitions, c.Name+" "+c.Type)
	}
	return `SELECT * FROM pg_catalog.jsonb_to_recordset(` + array + `) r (` + strings.Join(definitions, ", ") + `)`
}

// columns leaves out the system columns that the statement does not name.
func (w *rewriter) columns(relation string) (columns []column) {
	text, err := w.Home(`SELECT pg_catalog.jsonb_agg(pg_catalog.jsonb_build_object('Name', attname, 'Type', atttypid::regtype) ORDER BY attnum < 0, attnum)
		FROM pg_catalog.pg_attribute WHERE attrelid = ('pg_catalog.' || $1)::regclass`, relation)
	if w.ok(err) {
		w.ok(json.Unmarshal([]byte(text), &columns))
	}
	return slices.DeleteFunc(columns, func(c column) bool { return slices.Contains(systemColumns, c.Name) && !w.mentions[c.Name] })
}

var systemColumns = []string{"tableoid", "ctid", "xmin", "xmax", "cmin", "cmax"}
