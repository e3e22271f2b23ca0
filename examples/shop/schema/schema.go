// Package schema defines the sample shop's tables, their groups and their first rows.
package schema

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5"
)

const (
	plainVersion = 2
	usualVersion = 3
	dayVersion   = 4
	coreTables   = 8
	tablesAtOnce = 100 // in one transaction

	// FlashProducts is how many products, numbered from 1, take part in the flash sale.
	FlashProducts = 300
)

var (
	//go:embed schema.sql
	tablesSQL string
	//go:embed usual.sql
	usualSQL string
	//go:embed rows.sql
	rowsSQL string
)

// Size says how much a newly loaded shop holds. The database keeps it for the generators and the checker.
type Size struct {
	Customers int
	Products  int
	Stock     int64 // units available of each product
	Orders    int   // shipped orders from before any run
	Tables    int   // padding tables make up the number
	Teams     int   // the groups that the padding is spread over
	Plain     bool  // leave out what usual.sql adds
	Day       bool  // add a sale day's tables to the usual ones
}

// Default is a shop that loads in about a second and does not sell out.
var Default = Size{Customers: 20_000, Products: 10_000, Stock: 1_000_000_000, Orders: 20_000, Tables: coreTables, Teams: len(groupNames)}

// Price is a product's price in cents.
func Price(product int64) int64 { return 199 + 100*(product%90) }

// PastOrder describes the nth order from before any run. Its ref is -n, and it holds one unit.
func (s Size) PastOrder(n int) (customer, product int64) {
	return int64(1 + n%s.Customers), int64(1 + n%s.Products)
}

// Key is the idempotency key of the checkout with this ref. Keys are as scattered as random ones.
func Key(ref int64) uuid.UUID { return uuid.NewSHA1(uuid.Nil, strconv.AppendInt(nil, ref, 10)) }

// Load creates the shop in an empty database.
func Load(ctx context.Context, dsn string, size Size) error {
	if size.Customers < 1 || size.Products < FlashProducts || size.Stock < 0 || size.Orders < 0 || size.Tables < coreTables || size.Teams < 0 {
		return fmt.Errorf("a shop needs at least 1 customer, %d products and %d tables, and no negative count", FlashProducts, coreTables)
	}
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	describe := func(version int) string {
		return fmt.Sprintf("INSERT INTO shop_size VALUES (%d, %d, %d, %d, %d, %d, %d)",
			version, size.Customers, size.Products, size.Stock, size.Orders, size.Tables, size.Teams)
	}
	steps := []string{tablesSQL, usualSQL, describe(usualVersion), rowsSQL, "ALTER TABLE orders ALTER idempotency_key DROP DEFAULT"}
	if size.Plain {
		steps = []string{tablesSQL, describe(plainVersion), rowsSQL}
	}
	if size.Day {
		steps = append(append(steps, daySteps(conn.Config().Password)...), fmt.Sprint("UPDATE shop_size SET version = ", dayVersion))
	}
	for tables := range slices.Chunk(size.Padding(), tablesAtOnce) {
		var create, fill []string
		for _, table := range tables {
			create, fill = append(create, fmt.Sprintf(paddingSQL, table)), append(fill, fmt.Sprintf(paddingRowsSQL, table, PaddingRows))
		}
		steps = append(steps, strings.Join(create, ";"), strings.Join(fill, ";"))
	}
	for _, sql := range append(steps, "ANALYZE") {
		if _, err := conn.Exec(ctx, sql); err != nil {
			return fmt.Errorf("load the shop, which needs an empty database: %w", err)
		}
	}
	return nil
}

// Drop removes the shop.
func Drop(ctx context.Context, dsn string) error {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	size, err := ReadSize(ctx, conn)
	if err != nil {
		return err
	}
	tables := []string{"shop_size", "customers", "products"}
	for _, g := range size.Groups() {
		tables = append(tables, g.Tables...)
	}
	sql := "DROP TABLE " + strings.Join(tables, ", ")
	if !size.Plain {
		sql += "; DROP FUNCTION touch(); DROP DOMAIN cents"
	}
	if _, err := conn.Exec(ctx, sql); err != nil {
		return fmt.Errorf("drop the shop: %w", err)
	}
	return nil
}

// Exists says whether the database holds a shop.
func Exists(ctx context.Context, dsn string) (exists bool, err error) {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return false, err
	}
	defer conn.Close(ctx)
	err = conn.QueryRow(ctx, "SELECT to_regclass('shop_size') IS NOT NULL").Scan(&exists)
	return exists, err
}

// ReadSize returns the size that the shop was loaded with.
func ReadSize(ctx context.Context, conn *pgx.Conn) (Size, error) {
	var s Size
	const sql = "SELECT customers, products, stock, orders, tables, teams, version = $1, version = $3 FROM shop_size WHERE version IN ($1, $2, $3)"
	err := conn.QueryRow(ctx, sql, plainVersion, usualVersion, dayVersion).Scan(&s.Customers, &s.Products, &s.Stock, &s.Orders, &s.Tables, &s.Teams, &s.Plain, &s.Day)
	if errors.Is(err, pgx.ErrNoRows) {
		return s, errors.New("another version of this program loaded the shop: load it again into an empty database")
	}
	if err != nil {
		return s, fmt.Errorf("find the shop, which `shop load` creates: %w", err)
	}
	return s, nil
}
