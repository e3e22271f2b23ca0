package batch

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
)

// A feed must get the events that the members would have given one after another. So the rows of published tables are neither summed
// nor sorted by table. Each update is a statement, and only inserts that follow each other into one table share theirs.

// maxSharedRows bounds the rows of such an insert, and so the texts that a connection prepares for a table.
const maxSharedRows = 8

func (sh *share) isPublished() bool {
	return slices.ContainsFunc(sh.targets, func(t shape.Target) bool { return t.Published })
}

// updatesPublished says whether the inserts into published tables must wait for the batch's turn, to go between its updates.
func (sh *share) updatesPublished() bool {
	return slices.ContainsFunc(sh.folds, func(f *fold) bool { return f.specs[0].Published })
}

// goesByItself says whether an insert's rows cannot be copied with all others of their table. PostgreSQL has no COPY under row security.
func goesByItself(spec *shape.Spec) bool { return spec.Published || spec.RowSecurity }

// writeInOrder adds those, and the updates of published tables.
func (sh *share) writeInOrder() {
	var next insertion
	for _, m := range sh.members {
		steps, inserts := m.Deferred.Steps, m.Deferred.Inserts
		for s, i := 0, 0; s < len(steps) || i < len(inserts); {
			if s < len(steps) && steps[s].After <= i {
				step, spec := foldStep{&steps[s], m}, m.specs[steps[s].Spec]
				if s++; spec.Published && spec.Store == sh.at.Name {
					sh.addInsertion(&next)
					sh.addOr(step.query(spec), func(r wire.Result) { sh.takeStep(step, r) }, m.blame)
				}
				continue
			}
			if spec := m.specs[inserts[i].Spec]; goesByItself(spec) && spec.Store == sh.at.Name {
				sh.addRow(&next, m, &inserts[i])
			}
			i++
		}
	}
	sh.addInsertion(&next)
}

// addRow puts a row in the next statement, or in another if it cannot share that.
func (sh *share) addRow(next *insertion, m *member, row *Insert) {
	spec := m.specs[row.Spec]
	for i, name := range spec.Settings {
		if q, differs := sh.setting(name, row.Settings[i]); differs {
			sh.addInsertion(next)
			sh.addOr(q, nil, m.blame)
		}
	}
	if next.ref != row.Spec || len(next.owners) == maxSharedRows {
		sh.addInsertion(next)
	}
	*next = insertion{row.Spec, spec, append(next.values, row.Values...), append(next.owners, m)}
}

// insertion is rows that go in one statement.
type insertion struct {
	ref    Ref
	spec   *shape.Spec
	values [][]byte
	owners []*member // by row
}

// addInsertion adds the statement, if there are any rows, and begins the next. An error that may be any of several members' halves the batch.
func (sh *share) addInsertion(in *insertion) {
	owners := in.owners
	if owners == nil {
		return
	}
	name := fmt.Sprint("insert ", len(owners), string(in.ref[:]))
	sql, known := foldTexts.Get(name)
	if !known {
		sql = insertSQL(in.spec, len(owners))
		foldTexts.Add(name, sql)
	}
	sh.addOr(wire.Query{SQL: sql, Params: in.values, ParamFormats: binaryFormat}, nil, func(e *pgconn.PgError) {
		if owners[0] == owners[len(owners)-1] {
			owners[0].blame(e)
		}
	})
	*in = insertion{}
}

func insertSQL(spec *shape.Spec, rows int) string {
	lists, params := make([]string, rows), make([]string, len(spec.Columns))
	for row := range lists {
		for i := range params {
			params[i] = fmt.Sprint("$", row*len(params)+i+1)
		}
		lists[row] = "(" + strings.Join(params, ", ") + ")"
	}
	return fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE VALUES %s", spec.Table, strings.Join(spec.Columns, ", "), strings.Join(lists, ", "))
}
