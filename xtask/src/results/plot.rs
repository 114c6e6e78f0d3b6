//! Line plots, two abreast, as SVG.

use std::collections::BTreeMap;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;

const PANEL: (u32, u32) = (480, 290);
const COLOURS: [RGBColor; 4] =
    [RGBColor(37, 99, 201), RGBColor(201, 138, 18), RGBColor(26, 154, 160), RGBColor(138, 92, 199)];
const RULE: RGBColor = RGBColor(228, 225, 217);
const FONT: (&str, u32) = ("sans-serif", 15);
/// Above the highest point, to leave room for the legend.
const HEADROOM: f64 = 1.5;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scale {
    /// For time: many points, and only the line is drawn.
    Linear,
    /// For sizes: each point is a run.
    Logarithmic,
}

pub struct Panel {
    title: String,
    across: &'static str,
    scale: Scale,
    lines: BTreeMap<String, Vec<(f64, f64)>>,
}

pub fn draw(panels: &[Panel]) -> Result<String> {
    let (mut svg, rows) = (String::new(), panels.len().div_ceil(2));
    {
        let sheet = SVGBackend::with_string(&mut svg, (2 * PANEL.0, rows as u32 * PANEL.1)).into_drawing_area();
        sheet.fill(&WHITE)?;
        panels.iter().zip(sheet.split_evenly((rows, 2))).try_for_each(|(panel, area)| panel.draw(&area))?;
        sheet.present()?;
    }
    Ok(svg)
}

impl Panel {
    pub fn new(title: &str, across: &'static str, scale: Scale) -> Self {
        Self { title: title.to_owned(), across, scale, lines: BTreeMap::new() }
    }

    pub fn add(&mut self, line: &str, x: Option<f64>, y: Option<f64>) {
        if let Some((x, y)) = x.zip(y) {
            let x = if self.scale == Scale::Linear { x } else { x.log10() };
            self.lines.entry(line.to_owned()).or_default().push((x, y));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    fn draw(&self, area: &DrawingArea<SVGBackend, Shift>) -> Result<()> {
        let points = || self.lines.values().flatten();
        let top = HEADROOM * points().map(|(_, y)| *y).filter(|y| y.is_finite()).fold(1e-3, f64::max);
        let mut xs: Vec<_> = points().map(|(x, _)| *x).collect();
        xs.sort_by(f64::total_cmp);
        xs.dedup();
        let (first, last, sized) = (xs[0], xs[xs.len() - 1], self.scale == Scale::Logarithmic);
        let across = if sized { first - 0.1..last + 0.1 } else { 0.0..last };
        let mut chart = ChartBuilder::on(area);
        chart.caption(&self.title, (FONT.0, 19)).margin(12).x_label_area_size(42).y_label_area_size(52);
        let mut chart = chart.build_cartesian_2d(across, 0.0..top)?;
        let plain = |value: &f64| format!("{value:.3e}").parse().unwrap_or(*value).to_string();
        let mut mesh = chart.configure_mesh();
        mesh.disable_x_mesh().x_labels(if sized { 0 } else { 8 }).x_label_formatter(&plain).x_desc(self.across);
        mesh.y_labels(6).y_label_formatter(&plain).max_light_lines(0).bold_line_style(RULE).label_style(FONT).draw()?;
        for &x in xs.iter().filter(|_| sized) {
            let label = format!("{:.0}", 10f64.powf(x));
            let text = Text::new(label.clone(), (-7 * label.len() as i32 / 2, 8), FONT);
            chart.plotting_area().draw(&(EmptyElement::at((x, 0.0)) + text))?;
        }
        for ((name, points), colour) in self.lines.iter().zip(COLOURS.into_iter().cycle()) {
            // Of several runs at one size, the line takes the worst. An infinity is a cross on the top edge.
            let worst =
                xs.iter().filter_map(|x| points.iter().filter(|p| p.0 == *x).max_by(|a, b| a.1.total_cmp(&b.1)));
            let style = colour.stroke_width(2);
            let line = chart.draw_series(LineSeries::new(worst.map(|&(x, y)| (x, y.min(top))), style))?;
            line.label(name).legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], style));
            let (finite, endless): (Vec<_>, Vec<_>) = points.iter().copied().partition(|(_, y)| y.is_finite());
            chart.draw_series(finite.into_iter().filter(|_| sized).map(|at| Circle::new(at, 4, colour.filled())))?;
            let cross =
                |(x, _)| EmptyElement::at((x, top)) + Cross::new((0, 0), 5, style) + Text::new("∞", (8, -8), FONT);
            chart.draw_series(endless.into_iter().map(cross))?;
        }
        Ok(chart.configure_series_labels().position(SeriesLabelPosition::UpperLeft).label_font(FONT).draw()?)
    }
}
