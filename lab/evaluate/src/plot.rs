//! Draws the studies' two kinds of picture as SVG: line charts, and maps of coloured tiles.

use plotters::coord::Shift;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;

const FONT: &str = "sans-serif";
/// Okabe and Ito's colours, which readers with any colour vision tell apart.
const LINE_COLOURS: [RGBColor; 6] = [
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(213, 94, 0),
    RGBColor(0, 60, 130),
];

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Chart<'a, 'b> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, RangedCoordf64>>;
type Drawn<T = ()> = Result<T, DrawingAreaErrorKind<std::io::Error>>;

pub struct Line {
    pub name: String,
    pub points: Vec<(f64, f64)>,
}

/// Both axes start at 0.
pub struct Panel {
    pub title: String,
    /// Each axis's name and end.
    pub x: (&'static str, f64),
    pub y: (&'static str, f64),
    /// Opposite corners, and an index into the picture's key.
    pub tiles: Vec<([(f64, f64); 2], usize)>,
    pub lines: Vec<Line>,
}

/// Lays the panels out in rows of up to three, above one key for all of them.
pub fn draw(panels: &[Panel], tile_key: &[(&str, RGBColor)]) -> String {
    let mut svg = String::new();
    lay_out(&mut svg, panels, tile_key).expect("a string takes any drawing");
    svg
}

fn lay_out(svg: &mut String, panels: &[Panel], tile_key: &[(&str, RGBColor)]) -> Drawn {
    let columns = panels.len().min(3);
    let rows = panels.len().div_ceil(columns);
    let height = 320 * rows as u32;
    let page = SVGBackend::with_string(svg, (1020, height + 60)).into_drawing_area();
    page.fill(&WHITE)?;
    let (above, below) = page.split_vertically(height);
    for (area, panel) in above.split_evenly((rows, columns)).iter().zip(panels) {
        fill(&mut frame(area, panel)?, panel, tile_key)?;
    }
    let named = panels.iter().max_by_key(|panel| panel.lines.len()).into_iter().flat_map(|it| &it.lines);
    let line_key = named.map(|line| line.name.as_str()).zip(LINE_COLOURS);
    key(&below, tile_key.iter().copied().map(|it| (it, 7)).chain(line_key.map(|it| (it, 2))))?;
    page.present()
}

fn frame<'a, 'b>(area: &'a Area<'b>, panel: &Panel) -> Drawn<Chart<'a, 'b>> {
    let mut chart = ChartBuilder::on(area)
        .caption(&panel.title, (FONT, 19))
        .margin(12)
        .x_label_area_size(42)
        .y_label_area_size(52)
        .build_cartesian_2d(0.0..panel.x.1, 0.0..panel.y.1)?;
    let plain = |value: &f64| format!("{}", (value * 100.0).round() / 100.0);
    (chart.configure_mesh().max_light_lines(0).bold_line_style(BLACK.mix(0.08)))
        .x_desc(panel.x.0)
        .y_desc(panel.y.0)
        .x_label_formatter(&plain)
        .y_label_formatter(&plain)
        .label_style((FONT, 15))
        .draw()?;
    Ok(chart)
}

fn fill(chart: &mut Chart<'_, '_>, panel: &Panel, tile_key: &[(&str, RGBColor)]) -> Drawn {
    chart.draw_series(
        panel.tiles.iter().map(|&(corners, k)| Rectangle::new(corners, tile_key[k].1.filled())),
    )?;
    // Earlier lines are wider, so that lines that coincide all show.
    for (k, (line, colour)) in panel.lines.iter().zip(LINE_COLOURS).enumerate() {
        let width = if panel.tiles.is_empty() { 1 + panel.lines.len() - k } else { 3 };
        let points = line.points.iter().map(|&(x, y)| (x, y.min(panel.y.1)));
        chart.draw_series(LineSeries::new(points, colour.stroke_width(width as u32)))?;
    }
    Ok(())
}

/// Each entry is a name, a colour and half of its swatch's height.
fn key<'a>(area: &Area<'_>, entries: impl Iterator<Item = ((&'a str, RGBColor), i32)>) -> Drawn {
    for (k, ((name, colour), half)) in (0..).zip(entries) {
        let (x, y) = (50 + k % 4 * 240, 15 + k / 4 * 24);
        area.draw(&Rectangle::new([(x, y - half), (x + 20, y + half)], colour.filled()))?;
        area.draw(&Text::new(name, (x + 27, y - 6), (FONT, 16)))?;
    }
    Ok(())
}
