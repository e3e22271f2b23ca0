package analyze

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Each store numbers its transactions, its log and its catalog's entries for itself, and clients know the first store's numbers.
// A router translates the OIDs that a statement's own text gives or takes, and tells the other stores a transaction's id.
// Every other use belongs in the first store.

var (
	transactionID = regexp.MustCompile(`^(txid_(current|status)|pg_(current_xact_id|current_snapshot|xact_status|xact_commit_timestamp|last_committed_xact))`)
	ofLog         = regexp.MustCompile(`^pg_(current_wal_|walfile_name|logical_slot_|switch_wal|create_restore_point|control_checkpoint|ls_waldir|\w*_replication_slot$|` +
		`replication_slot_advance|show_replication_origin|replication_origin_(advance|create|drop|oid|progress|xact_|session_(setup|reset|progress)))`)
	takesOID = regexp.MustCompile(`^(format_type|(obj|col|shobj)_description|pg_\w+_is_visible|pg_(describe|identify)_object\w*|` +
		`pg_get_(userbyid|function_\w+|(index|constraint|view|function|trigger|rule|partkey|statisticsobj)def))$`)
	catalogColumn = regexp.MustCompile(`^(oid|\w*(relid|typid|objid|classid)|objoid|classoid|inhparent|ev_class|rel(type|namespace|owner)|(con|pro|typ)namespace)$`)
	words         = regexp.MustCompile(`\w+`)
	digits        = regexp.MustCompile(`^\s*\d+\s*$`)
)

// IsObject says whether an expression is sure to be of a type such as regclass, and returns that type.
func IsObject(n *pg.Node) (string, bool) {
	_, name := SplitName(n.GetTypeCast().GetTypeName().GetNames())
	if _, function := SplitName(n.GetFuncCall().GetFuncname()); function == "pg_typeof" {
		name = "regtype"
	} else if made, ok := strings.CutPrefix(function, "to_"); ok {
		name = made
	}
	return name, slices.Contains(objectTypes, name)
}

// MayBeOID says whether what is cast to a type such as regclass may be a number, and not a name. It leaves out parameters.
func MayBeOID(n *pg.Node) bool {
	if text := n.GetAConst().GetSval(); text != nil {
		return IsNumber([]byte(text.Sval))
	}
	_, typ := SplitName(n.GetTypeCast().GetTypeName().GetNames())
	_, function := SplitName(n.GetFuncCall().GetFuncname())
	return n.GetParamRef() == nil && typ != "text" && typ != "varchar" && function != "pg_get_serial_sequence"
}

// IsNumber says whether a type such as regclass takes a text for an OID, and not for a name.
func IsNumber(text []byte) bool { return digits.Match(text) }

// NumberOf returns the type of object, such as regclass, that an expression casts to a number.
func NumberOf(n *pg.Node) (string, bool) {
	from, ok := IsObject(n.GetTypeCast().GetArg())
	_, to := SplitName(n.GetTypeCast().GetTypeName().GetNames())
	return from, ok && slices.Contains([]string{"oid", "int4", "int8"}, to)
}

// ColumnName returns the last part of a column reference, and is empty for any other expression.
func ColumnName(n *pg.Node) string {
	_, name := SplitName(n.GetColumnRef().GetFields())
	return name
}

// IsCatalogOID says whether an expression is a column with the name of one of the catalog's that hold OIDs.
func IsCatalogOID(n *pg.Node) bool {
	return catalogColumn.MatchString(ColumnName(n)) && ColumnName(n) != "tg_relid"
}

// LocalOperands returns the operands of an expression that it takes for OIDs of its own store, and does not pass on.
func LocalOperands(m message) []*pg.Node {
	switch n := m.(type) {
	case *pg.TypeCast:
		if _, to := SplitName(n.TypeName.Names); slices.Contains(objectTypes, to) {
			return []*pg.Node{n.Arg}
		}
	case *pg.FuncCall:
		_, function := SplitName(n.Funcname)
		if takesOID.MatchString(function) || strings.HasSuffix(function, "_privilege") || strings.HasPrefix(function, "pg_") && function != "pg_notify" {
			return n.Args
		}
	case *pg.A_Expr:
		operands := append([]*pg.Node{n.Lexpr, n.Rexpr}, n.Rexpr.GetList().GetItems()...)
		if slices.ContainsFunc(operands, func(n *pg.Node) bool { _, ok := IsObject(n); return ok }) {
			return operands
		}
	}
	return nil
}

// Unlike returns what a statement uses that another store has differently from the first, or is empty.
func (s *State) Unlike(sameDatabaseName bool) string {
	switch {
	case s.FirstOnly != "" && !s.UsesOwnID():
		return s.FirstOnly
	case s.KeysByPID:
		return "the session's process id"
	case s.NamesDatabase && !sameDatabaseName:
		return "the database's name"
	}
	return ""
}

const (
	ownID       = "the transaction's id"
	logPosition = "a position in the log"
)

// UsesOwnID says whether all that a statement needs of the first store is its transaction's id.
func (s *State) UsesOwnID() bool { return s.FirstOnly == ownID }

// IsOwnID says whether a built-in function gives the transaction's id.
func IsOwnID(function string) bool {
	return function == "txid_current" || function == "pg_current_xact_id"
}

func (a *analysis) needsFirstStore(what string) {
	a.plan.State.FirstOnly, a.plan.SystemCatalog = what, true
}

// numbersInDDL looks for a transaction id or a position in the log in the values that ALTER TABLE gives to existing rows.
func (a *analysis) numbersInDDL(tree *pg.Node) {
	for _, cmd := range tree.GetAlterTableStmt().GetCmds() {
		if kind := cmd.GetAlterTableCmd().GetSubtype(); kind != pg.AlterTableType_AT_AddColumn && kind != pg.AlterTableType_AT_AlterColumnType {
			continue
		}
		for _, call := range Find[*pg.FuncCall](cmd) {
			if _, name := SplitName(call.Funcname); transactionID.MatchString(name) || ofLog.MatchString(name) {
				a.plan.State.FillsWithID = true
			}
		}
	}
}

func (a *analysis) numbersInExpression(s scope, m message) {
	if n, ok := m.(*pg.SQLValueFunction); ok && n.Op == pg.SQLValueFunctionOp_SVFOP_CURRENT_CATALOG {
		a.plan.State.NamesDatabase = true
	}
	if namesWriter(m) {
		a.xmin.read(s)
	}
	a.noteWriter(s, m)
	a.xmin.compare(m)
	if !s.own {
		a.numbersInCode(m)
		return
	}
	l := &a.plan.State
	switch n := m.(type) {
	case *pg.ColumnRef:
		_, name := SplitName(n.Fields)
		l.TableOID = l.TableOID || name == "tableoid"
	case *pg.TypeCast:
		_, fromObject := IsObject(n.Arg)
		_, to := SplitName(n.TypeName.Names)
		toObject := slices.Contains(objectTypes, to)
		if toObject && n.Arg.GetAConst() != nil {
			a.constant(s, n.Arg)
		}
		if fromObject && to != "text" || toObject && (MayBeOID(n.Arg) || n.Arg.GetParamRef() != nil) {
			l.OIDs, a.plan.SystemCatalog = true, true
		}
	}
}

// numbersInCode looks for an OID that a function's expression passes on as a number.
func (a *analysis) numbersInCode(m message) {
	if _, wrapper := m.(*pg.Node); wrapper {
		return
	}
	if a.oids.keep(m) {
		return
	}
	Children(m, func(child message) {
		n, _ := child.(*pg.Node)
		_, number := NumberOf(n)
		switch {
		case slices.Contains(LocalOperands(m), n):
		case number || ColumnName(n) == "tg_relid" || ColumnName(n) == "tableoid":
			a.needsFirstStore("an OID that a function computes")
		case IsCatalogOID(n) && !slices.Contains(a.oids.kept, n):
			a.oids.passed = true
		}
	})
}

// catalogOIDs follows the columns of the catalog's that hold OIDs through a statement's functions.
type catalogOIDs struct {
	read   bool       // they read the catalog
	passed bool       // they pass on a value with such a column's name, which may be a variable's too
	kept   []*pg.Node // but not these, with which a subquery only picks other rows of the catalog
}

// keep says whether an expression only compares or sorts such values.
func (o *catalogOIDs) keep(m message) bool {
	var subqueries []*pg.SubLink
	switch n := m.(type) {
	case *pg.A_Expr:
		if !IsCatalogOID(n.Lexpr) && !IsCatalogOID(n.Rexpr) {
			return false
		}
		subqueries = []*pg.SubLink{n.Lexpr.GetSubLink(), n.Rexpr.GetSubLink()}
	case *pg.SubLink:
		if !IsCatalogOID(n.Testexpr) && n.SubLinkType != pg.SubLinkType_EXISTS_SUBLINK {
			return false
		}
		subqueries = []*pg.SubLink{n}
	case *pg.NullTest, *pg.SortBy:
	default:
		return false
	}
	for _, link := range subqueries {
		for _, target := range link.GetSubselect().GetSelectStmt().GetTargetList() {
			o.kept = append(o.kept, target.GetResTarget().GetVal())
		}
	}
	return true
}

// numbersInFunctions comes once they have all been followed.
func (a *analysis) numbersInFunctions() {
	if a.xmin.mayMeetID() && a.plan.State.UsesOwnID() || a.xmin.comparedWith != nil && a.xmin.meetsStoredID(slices.Concat(a.plan.Reads, a.plan.Writes)) {
		a.needsFirstStore("a row's xmin or xmax, beside the transaction's id,")
	}
	if a.oids.read && a.oids.passed {
		a.needsFirstStore("an OID that a function reads from the catalog")
	}
}

// numbersInCall notes a call of a built-in function. Its first argument is nil if it is not known.
func (a *analysis) numbersInCall(s scope, function string, first *pg.Node) {
	_, isObject := IsObject(first)
	_, isNumber := NumberOf(first)
	switch l := &a.plan.State; {
	case IsOwnID(function) && !s.fixed:
		a.needsFirstStore(cmp.Or(l.FirstOnly, ownID))
		a.xmin.idInQuery = a.xmin.idInQuery || !s.fired
		a.plan.MayWrite = true // so that the id's transaction has the outcome of the whole
	case transactionID.MatchString(function):
		a.needsFirstStore("a transaction id or snapshot")
		a.plan.MayWrite = true
		l.ShowsSnapshot = l.ShowsSnapshot || strings.HasSuffix(function, "_snapshot")
		l.AsksIfWrote = l.AsksIfWrote || strings.HasSuffix(function, "_if_assigned")
	case function == "current_database":
		l.NamesDatabase = true
	case s.own && !s.stored && takesOID.MatchString(function) && !isObject && ColumnName(first) != "tableoid":
		l.ReadsCatalog, l.GivesOID, a.plan.SystemCatalog = true, l.GivesOID || !isNumber && !IsCatalogOID(first), true
	}
}
