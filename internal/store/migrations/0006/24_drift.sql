ALTER TABLE cleave.strays ADD surveyed boolean NOT NULL DEFAULT false;

CREATE TABLE cleave.drifts (
    store text  PRIMARY KEY,
    drift jsonb NOT NULL
);
