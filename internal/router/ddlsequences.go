package router

import (
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
)

// meanings lists the relations that a name in DDL may stand for, as cleave's functions take them.
func meanings(r *request, name *pg.RangeVar) string {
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
func (d *ddl) rewindPlaceholders(r *request, tree *pg.Node) []wire.Query {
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
	return []wire.Query{wire.Text(`SELECT cleave.rewind_placeholders($1, $2, $3)`, d.token, meanings(r, name), start)}
}
