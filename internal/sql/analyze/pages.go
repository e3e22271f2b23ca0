package analyze

import (
	"regexp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// This file follows the functions in C that work on a relation's pages or statistics. No read guard sees them, so they must run in its owner.

// namesOtherwise lists those that do not take it as a regclass, or have a form that does not, or that dynamic SQL is searched for.
const namesOtherwise = `brin_(de)?summarize_\w+|gin_clean_pending_list|pg_prewarm|pgstat(tuple(_approx)?|(gin|hash)?index)|pg_relpages|pgrowlocks|pg_freespace|` +
	`pg_visibility\w*|pg_check_(frozen|visible)|bt_index_(parent_)?check|verify_heapam|get_raw_page|bt_(metap|(multi_)?page_stats)|currtid2|` +
	`pg_stat_reset_single_table_counters|pg_stat_get_total_\w+_time|pg_(restore|clear)_\w+_stats`

var (
	onPages     = regexp.MustCompile(`^(` + namesOtherwise + `)$`)
	quotedPages = regexp.MustCompile(`(?i)\b(` + namesOtherwise + `)\b`)

	// onDefinition matches the built-in functions of a regclass that any store can answer, or that run a query.
	onDefinition = regexp.MustCompile(`^(regclass(out|send)|pg_partition_\w+|pg_(index|index_column)_has_property|pg_(relation|column)_is_\w+|` +
		`pg_relation_file(node|path)|pg_get_replica_identity_index|pg_extension_config_dump|pg_nextoid|table_to_xml\w*)$`)
)

// usesPages takes a function of a relation for one, unless it is known to be harmless.
func usesPages(f *catalog.Function) bool {
	if !f.Builtin && f.Extension == "" {
		return false
	}
	return onPages.MatchString(f.Name) ||
		f.TakesRelation && (f.Builtin || f.Language == "c") && !onDefinition.MatchString(f.Name) && !IsRelationFact(f.Name) && !takesSequence(f.Name)
}

// pagesOf takes such a function to the owner of the relation that its arguments name.
func (a *analysis) pagesOf(s scope, f *catalog.Function, args []*pg.Node) {
	schema, name, known := a.relationIn(s, f.Name, args)
	if l := &a.plan.State; !known {
		l.HiddenPages = f.Name
	} else if r := a.lookup(s, schema, name); r != nil {
		a.read(s, r.Root, false)
		l.UsesPages, a.plan.MayWrite = true, a.plan.MayWrite || strings.HasSuffix(f.Name, "_stats") && f.Builtin
	}
}

func (a *analysis) relationIn(s scope, function string, args []*pg.Node) (schema, name string, known bool) {
	switch {
	case strings.HasPrefix(function, "pg_restore_"): // pairs of a name and a value
		given := map[string]*pg.Node{}
		for i := 1; i < len(args); i += 2 {
			key, _ := a.constant(s, args[i-1])
			given[strings.ToLower(key)] = args[i]
		}
		args = []*pg.Node{given["schemaname"], given["relname"]}
		fallthrough
	case strings.HasPrefix(function, "pg_clear_") && len(args) > 1:
		schema, hasSchema := a.constant(s, args[0])
		name, known = a.constant(s, args[1])
		return schema, name, hasSchema && known
	case len(args) == 0 || args[0].GetTypeCast().GetArg().GetTypeCast() != nil: // as to an OID, which would be the first store's
		return "", "", false
	}
	text, known := a.constant(s, args[0])
	parts := append([]string{"", ""}, catalog.SplitName(text)...)
	return parts[len(parts)-2], parts[len(parts)-1], known
}
