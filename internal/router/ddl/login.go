package ddl

import (
	"regexp"
	"strconv"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
)

var mayChangeLogins = regexp.MustCompile(`(?i)event[\s_]+trigger`)

// refuseCountedLogins follows DDL that may have made a login trigger, or changed the function of one.
func (d *Runner) refuseCountedLogins(r *state.Request) error {
	tree, _ := r.Tree() // it has been parsed before
	if !mayChangeLogins.MatchString(r.SQL) || tree.GetDropStmt() != nil {
		return nil
	}
	results, err := d.Tx.Exec(d.Tx.Participant(d.Stores.First()), wire.Query{SQL: analyze.LoginTriggersSQL})
	if err != nil {
		return err
	}
	for _, row := range results[0].Rows {
		if _, err := d.CatalogInTransaction(); err != nil {
			return err
		}
		function, _ := strconv.ParseUint(string(row[1]), 10, 32)
		if d.Tx.Analyzer.CountsPooledLogins(uint32(function), r.Path) {
			return state.ErrCountsLogins(string(row[0]))
		}
	}
	return nil
}
