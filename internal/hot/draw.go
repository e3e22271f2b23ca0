package hot

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Draw answers INSERT ... RETURNING id ahead of the insert. The id comes from the column's own sequence at that
// moment, as it would have, and the insert that is deferred takes it as one more parameter.
type Draw struct {
	Query  wire.Query // returns the id, or no row if the user may not both write and read the column
	Insert *Template
}

var integerTypes = []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID}

// PrepareInsert makes an insert's draw and its recipe, as far as it can have them.
func (t *Template) PrepareInsert(ctx context.Context, cat *catalog.Catalog, db catalog.Querier) error {
	if err := t.writeDraw(ctx, cat, db); err != nil {
		return err
	}
	runs := t
	if t.Draw != nil {
		runs = t.Draw.Insert
	}
	types, err := runs.itemTypes(ctx, db)
	if err != nil {
		return err
	}
	return runs.writeInsertRecipe(types)
}

// writeDraw sets Draw, if the insert is of one row and returns only a serial or identity column that it leaves out.
func (t *Template) writeDraw(ctx context.Context, cat *catalog.Catalog, db catalog.Querier) error {
	column := t.returnedSerial()
	if column == nil {
		return nil
	}
	var serial bool
	err := db.QueryRow(ctx, `SELECT attidentity <> '' OR pg_get_expr(adbin, adrelid) = format('nextval(%L::regclass)', $3::text::regclass)
		FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = $1::text::regclass AND attname = $2`,
		t.Table.Qualified, column.Name, column.Default.Sequences[0].Qualified).Scan(&serial)
	if err != nil || !serial {
		return err
	}
	insert := proto.CloneOf(t.insert)
	insert.ReturningList, insert.Cols = nil, append(insert.Cols, pg.MakeResTargetNodeWithName(column.Name, 0))
	row := insert.GetSelectStmt().GetSelectStmt().GetValuesLists()[0].GetList()
	row.Items = append(row.Items, pg.MakeParamRefNode(int32(len(t.ParamOIDs)+1), 0))
	if column.Identity {
		insert.Override = pg.OverridingKind_OVERRIDING_SYSTEM_VALUE
	}
	sql, err := analyze.Print(&pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: insert}})
	if err != nil {
		return err
	}
	drawn := Recognize(sql, t.plan, cat)
	drawn.ParamOIDs = append(slices.Clip(t.ParamOIDs), column.TypeOID)
	t.Draw = &Draw{Insert: drawn, Query: wire.Text(fmt.Sprintf(`SELECT pg_catalog.nextval($1::pg_catalog.text::pg_catalog.regclass)::%s
		WHERE pg_catalog.has_column_privilege($2::pg_catalog.text, $3::pg_catalog.text, 'INSERT') AND pg_catalog.has_column_privilege($2, $3, 'SELECT')`, column.Type),
		column.Default.Sequences[0].Qualified, t.Table.Qualified, column.Name)}
	return nil
}

func (t *Template) returnedSerial() *catalog.Column {
	in := t.insert
	if len(in.GetReturningList()) != 1 || len(in.GetCols()) == 0 || t.Tag != "INSERT 0 1" || hasInsertTriggers(t.Table.Root) ||
		in.GetOverride() != pg.OverridingKind_OVERRIDING_NOT_SET {
		return nil
	}
	column := t.Table.Column(columnName(in.GetReturningList()[0].GetResTarget().GetVal()))
	given := func(n *pg.Node) bool {
		c := t.Table.Column(n.GetResTarget().GetName())
		return c == nil || c == column || c.Identity
	}
	if column == nil || column.Default == nil || len(column.Default.Sequences) != 1 || !slices.Contains(integerTypes, column.TypeOID) ||
		slices.ContainsFunc(in.GetCols(), given) {
		return nil
	}
	return column
}

func hasInsertTriggers(r *catalog.Relation) bool {
	return slices.ContainsFunc(r.Triggers, func(t *catalog.Trigger) bool { return t.Events&catalog.Insert != 0 }) ||
		slices.ContainsFunc(r.Children, hasInsertTriggers)
}
