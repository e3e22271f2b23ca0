package exec

import (
	"errors"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/cross/join"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// runConditionally tries an update, a delete or a lock of one row without its barrier. If it finds no row it has done nothing, and
// done is false.
func (x *Executor) runConditionally(p *txn.Participant, r *state.Request) (tag string, done bool, err error) {
	condition, err := join.ConditionFor(x.Tx.Context(), x.aboutOneTable(p, r))
	if condition == nil {
		return "", err != nil, err
	}
	narrowed := analyze.WithCondition(r.Query.SQL, condition.SQL)
	if narrowed == "" {
		return "", false, nil
	}
	if r.MayWrite {
		x.Tx.StartBarrier(p) // for its commit
	}
	own, start := r.Query, x.Out.Mark()
	if r.Query.SQL = narrowed; own.Reusable == own.SQL {
		r.Query.Reusable = narrowed
	}
	if own.Promise != nil && own.Promise.SQL == own.SQL {
		r.Query.Promise = &wire.Promise{SQL: r.Query.SQL, Fields: own.Promise.Fields}
	}
	x.Out.Stands = func() bool { return false }
	tag, err = x.runPlainly(p, r, strategy.Inside)
	if x.Out.Stands, r.Query = nil, own; err != nil {
		ahead, _, _ := strings.Cut(narrowed, condition.SQL)
		if e, ok := errors.AsType[*pgconn.PgError](err); ok && int(e.Position) > utf8.RuneCountInString(ahead) {
			e.Position -= int32(len(narrowed) - len(own.SQL)) //nolint:gosec // it is short, and ASCII
		}
		return "", true, err
	}
	done = strings.HasSuffix(tag, " 1")
	if condition.Found(done); !done {
		x.Out.Retract(start)
	}
	return tag, done, nil
}
