package replicate

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/unsupported"
)

// AllowsDDL says whether a statement is safe on a table that is moving or reversible, or on a type that one uses. It
// is unless the move could not follow it, even by reading the table again. The error is one for a client.
func AllowsDDL(statement *pg_query.Node) error {
	what, instead := unsafeStatement(statement)
	if what == "" {
		return nil
	}
	err := unsupported.Uncopied.Errorf("cannot %s while the table is moving or its move can be reversed", what)
	err.Hint = instead + " Or wait until the move is finished."
	return err
}

// ChecksRows says whether a statement can fail because of the rows that a table has.
func ChecksRows(statement *pg_query.Node) bool {
	return statement.GetIndexStmt().GetUnique() || statement.GetCreateStmt().GetPartbound() != nil ||
		slices.ContainsFunc(statement.GetAlterTableStmt().GetCmds(), func(n *pg_query.Node) bool {
			switch cmd := n.GetAlterTableCmd(); cmd.GetSubtype() {
			case pg_query.AlterTableType_AT_AddConstraint:
				return !cmd.GetDef().GetConstraint().GetSkipValidation()
			case pg_query.AlterTableType_AT_ValidateConstraint, pg_query.AlterTableType_AT_SetNotNull, pg_query.AlterTableType_AT_AlterColumnType,
				pg_query.AlterTableType_AT_AttachPartition, pg_query.AlterTableType_AT_DetachPartition:
				return true
			}
			return false
		})
}

const (
	newColumn = "Add a new column, fill it with UPDATE, and drop the old one."
	moveRows  = "Move the rows with INSERT and DELETE."
)

// unsafeStatement returns what cannot be done, and what to do instead.
func unsafeStatement(n *pg_query.Node) (what, instead string) {
	if len(n.GetCreateStmt().GetInhRelations()) > 0 && n.GetCreateStmt().GetPartbound() == nil {
		return "inherit from a table", "Use a partition, or a separate table."
	}
	alter := n.GetAlterTableStmt()
	if alter.GetObjtype() == pg_query.ObjectType_OBJECT_TYPE {
		return "change the attributes of a composite type", newColumn
	}
	for _, cmd := range alter.GetCmds() {
		if what, instead = unsafeAlteration(cmd.GetAlterTableCmd()); what != "" {
			break
		}
	}
	return what, instead
}

func unsafeAlteration(cmd *pg_query.AlterTableCmd) (what, instead string) {
	switch cmd.GetSubtype() {
	case pg_query.AlterTableType_AT_EnableAlwaysTrig, pg_query.AlterTableType_AT_EnableReplicaTrig,
		pg_query.AlterTableType_AT_EnableAlwaysRule, pg_query.AlterTableType_AT_EnableReplicaRule:
		return "make a trigger or rule fire in the replica role", "Use plain ENABLE."
	case pg_query.AlterTableType_AT_SetUnLogged:
		return "make a table unlogged", "Use a separate table."
	case pg_query.AlterTableType_AT_AddInherit, pg_query.AlterTableType_AT_DropInherit:
		return "change a table's inheritance", moveRows
	case pg_query.AlterTableType_AT_DetachPartition, pg_query.AlterTableType_AT_DetachPartitionFinalize:
		if cmd.GetSubtype() != pg_query.AlterTableType_AT_DetachPartition || cmd.GetDef().GetPartitionCmd().GetConcurrent() {
			return "detach a partition concurrently", "Leave out CONCURRENTLY."
		}
	}
	return "", ""
}
