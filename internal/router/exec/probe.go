package exec

import (
	"cmp"
	"strings"

	"cleave/internal/cross/join"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
)

// runProbed tries a read of one row without its barrier. If the store cannot vouch for the row, the client gets nothing
// of it, and done is false.
//
// The probe names system columns, which a migration or a REVOKE can put out of reach and leave the statement valid. So a try
// that fails for a name or a privilege is undone. If that error was the statement's own, it meets it again.
func (x *Executor) runProbed(p *txn.Participant, r *state.Request) (tag string, done bool, _ error) {
	probe, err := join.ProbeFor(x.Tx.Context(), x.aboutOneTable(p, r))
	if probe == nil {
		return "", err != nil, err
	}
	return x.runBehindProbe(p, r, probe)
}

func (x *Executor) runBehindProbe(p *txn.Participant, r *state.Request, probe *join.Probe) (tag string, done bool, err error) {
	start, how := x.Out.Mark(), x.chooseAt(p, r, strategy.Listed) // which is the last of the tries
	if how != strategy.Alone {
		p.Owe(beforeProof)
	}
	x.Out.Stands, r.Probe, r.ProbeHolds = func() bool { return false }, probe, false
	tag, err = x.runPlainly(p, r, how)
	if x.Out.Stands, r.Probe = nil, nil; err == nil && how != strategy.Alone {
		p.Owe(keepProved)
	}
	switch {
	case err == nil && (!r.ProbeHolds || x.Attempt.Outplanned): // whose key may be another now
		err = x.confirmHarmless(p, r)
	case strings.HasPrefix(sqlstate.Of(err), "42") && p.Conn() != nil: // or it was the login's
		if probe.Holds(wire.Result{}); how == strategy.Alone || x.revive(p) == nil {
			err = nil
		}
	default:
		return tag, true, err
	}
	x.Out.Retract(start)
	return "", err != nil, err
}

// confirmHarmless comes between two runs of a read. Its plan shows no effect, but a schema change may have given it code that has.
func (x *Executor) confirmHarmless(p *txn.Participant, r *state.Request) error {
	if !x.Attempt.Outplanned {
		return nil
	}
	if gain, err := x.gainOf(x.SparingSavepoints(), p.Store, r.Statement); err != nil || gain.Any() {
		return abandon(p, cmp.Or(x.Tx.Interruption(), err, error(ErrOutplanned)))
	}
	return x.Tx.Interruption()
}

func (x *Executor) aboutOneTable(p *txn.Participant, r *state.Request) join.Request {
	a := &across{x: x, participants: map[int]*txn.Participant{p.Store.Index: p}, owners: map[int]int{r.Reads[0].Group: p.Store.Index}}
	return a.request(cmp.Or(x.Tx.Analyzer, x.Tx.View.Analyzer), r)
}
