package router

import (
	"cmp"

	"cleave/internal/sql/analyze"
)

// adapt rewrites a statement that asks for what the session has and a pooled connection lacks.
func (s *session) adapt(r *request) error {
	if executes(r.Plan) {
		if err := s.expandExecute(r); err != nil {
			return err
		}
	}
	if err := s.sequences.nameSequences(r); err != nil {
		return err
	}
	if r.LastValue && r.Kind != analyze.DDL && r.Kind != analyze.Prepare {
		if err := s.sequences.supplySequences(r); err != nil {
			return err
		}
	}
	if err := s.ddl.replan(r); err != nil {
		return err
	}
	if err := cmp.Or(s.sequences.guardRecalls(r), s.followCursors(r), s.keeper.refuseMissedSettings(r), s.keeper.refuseLateResets(r),
		s.executor.refuseHiddenLocks(r), s.ddl.refuseCommittedRoles(r), s.refuseLentPID(r), s.refuseUnseenTemporary(r), s.refuseTemporaryElsewhere(r),
		s.refuseTemporarySetters(r),
		s.refuseUnseenStatement(r), s.refuseUnseenCursor(r), s.listDecoys(r), s.keeper.refuseWeakReset(r)); err != nil {
		return err
	}
	if r.State.ComputesSetting && runsQuery(r) && r.Kind != analyze.DDL {
		if err := s.rewriteTree(r, noteComputedNames); err != nil {
			return err
		}
	}
	if err := cmp.Or(s.supplyAddress(r), s.supplyPID(r), s.mapOwnTypes(r)); err != nil {
		return err
	}
	if err := s.clock.shareTime(r); err != nil {
		return err
	}
	if err := s.executor.translateOIDs(r); err != nil {
		return err
	}
	if err := s.executor.keepIDFromXmin(r); err != nil {
		return err
	}
	if err := s.supplyFacts(r); err != nil {
		return err
	}
	return cmp.Or(s.describeCopy(r), s.followSeed(r))
}
