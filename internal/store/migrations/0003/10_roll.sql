ALTER TABLE cleave.meta ADD stamp text NOT NULL DEFAULT '', ADD drift text[] DEFAULT '{}';
-- The upgrade enrols each seeded store under this stamp, and a coordinator then compares it with the first.
UPDATE cleave.meta SET stamp = 'upgraded', drift = CASE WHEN first THEN drift END WHERE seeded;

CREATE TABLE cleave.roll (
    store  text PRIMARY KEY,
    stamp  text NOT NULL DEFAULT gen_random_uuid(),
    seeded boolean NOT NULL DEFAULT false
);
