package ddl

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// meanings lists the relations that a name in DDL may stand for, as cleave's functions take them.
func meanings(r *state.Request, name *pg.RangeVar) string {
	schemas := r.Path
	if name.Schemaname != "" {
		schemas = []string{name.Schemaname}
	}
	var names []string
	for _, schema := range schemas {
		names = append(names, pgx.Identifier{schema, name.Relname}.Sanitize())
	}
	return strings.Join(names, "\x01")
}

// rewindPlaceholders returns what must come before DDL that may narrow a sequence's range. A store that does not own the
// sequence keeps it at the end of that range, which the new one would leave out.
func (d *Runner) rewindPlaceholders(r *state.Request, tree *pg.Node) []wire.Query {
	name := tree.GetAlterSeqStmt().GetSequence()
	for _, cmd := range tree.GetAlterTableStmt().GetCmds() {
		if kind := cmd.GetAlterTableCmd().GetSubtype(); kind == pg.AlterTableType_AT_SetIdentity || kind == pg.AlterTableType_AT_AlterColumnType {
			name = tree.GetAlterTableStmt().Relation
		}
	}
	if name == nil {
		return nil
	}
	start := ""
	for _, option := range analyze.Find[*pg.DefElem](tree) {
		if option.Defname != "start" {
			continue
		}
		if start = option.Arg.GetFloat().GetFval(); start == "" {
			start = strconv.Itoa(int(option.Arg.GetInteger().GetIval()))
		}
	}
	return []wire.Query{wire.Text(`SELECT cleave.rewind_placeholders($1, $2, $3)`, d.Token(), meanings(r, name), start)}
}

var serialType = regexp.MustCompile(`^(small|big)?serial[248]?$`)

// fillsColumn says whether ALTER TABLE may draw for the rows that exist: from a new sequence, or by a call.
func (d *Runner) fillsColumn(r *state.Request) (fromNew, byCall bool) {
	tree, _ := r.Tree() // it has been parsed before
	identity := func(c *pg.Node) bool { return c.GetConstraint().GetContype() == pg.ConstrType_CONSTR_IDENTITY }
	mayDraw := func(call *pg.FuncCall) bool {
		schema, name := analyze.SplitName(call.Funcname)
		overloads := d.CurrentCatalog().Functions(r.Path, schema, name)
		return overloads == nil || name == "nextval" || slices.ContainsFunc(overloads, func(f *catalog.Function) bool { return !f.Builtin && f.Volatile })
	}
	for _, cmd := range tree.GetAlterTableStmt().GetCmds() {
		if column := cmd.GetAlterTableCmd().GetDef().GetColumnDef(); column != nil {
			schema, name := analyze.SplitName(column.GetTypeName().GetNames())
			fromNew = fromNew || schema == "" && serialType.MatchString(name) || slices.ContainsFunc(column.Constraints, identity)
			byCall = byCall || slices.ContainsFunc(analyze.Find[*pg.FuncCall](cmd), mayDraw)
		}
	}
	return fromNew, byCall
}
