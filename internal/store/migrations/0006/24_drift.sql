ALTER TABLE cleave.strays ADD surveyed boolean NOT NULL DEFAULT false, ADD doubt text;

CREATE TABLE cleave.drifts (
    store text  PRIMARY KEY,
    drift jsonb NOT NULL
);
