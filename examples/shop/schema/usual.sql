-- What most real schemas have, and the plain shop lacks: a domain, a key to the catalogue, touch triggers and an idempotency key.
CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);
ALTER TABLE products ALTER price_cents TYPE cents;
ALTER TABLE order_lines ALTER price_cents TYPE cents;
ALTER TABLE invoices ALTER amount_cents TYPE cents;

-- The default serves the first rows only. Clients choose their own keys.
ALTER TABLE orders
    ALTER total_cents TYPE cents,
    ADD idempotency_key uuid NOT NULL UNIQUE DEFAULT gen_random_uuid(),
    ADD updated_at timestamptz NOT NULL DEFAULT now();

ALTER TABLE stock
    ADD FOREIGN KEY (product_id) REFERENCES products,
    ADD updated_at timestamptz NOT NULL DEFAULT now();

ALTER TABLE reservations ADD audit_ref bigint NOT NULL DEFAULT 0;

CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.updated_at := now();
    RETURN NEW;
END $$;
CREATE TRIGGER touch BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION touch();
CREATE TRIGGER touch BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION touch();
